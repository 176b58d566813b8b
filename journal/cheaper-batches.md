# Fewer and cheaper batches

**The problem.** At 4,000 hosts on one machine, config took 3 of the hosts' 12 cores in `corvale`, and 6 of 17 in `corvale-failover`.
Of the 31,000 batches a second in `corvale`, 16,000 were the periodic round, and 4,000 only answered a request for a proof of freshness.
In `corvale-failover`, 51,000 of 65,000 carried an edit. The aim was to make those four times cheaper. **They became about a tenth cheaper.**

Unless said, figures are from single runs of 2,000 hosts on 16 cores of a busy machine. "Churn" is 20 s with 40 rule edits and 20 boots a second.
The same build gave the hosts 7.8, 8.2 and 8.5 cores there, so agents were also compared side by side, as thirds of one fleet.

## What a batch costs

| share of the samples | on a host, without its waking | on a relay |
|---|---|---|
| writing to the stream, with TLS; the kernel has most of it | 25% | 40% |
| reading the stream, with TLS | 15% | 18%, with handling the confirmation |
| the log and its guard; the benchmark's apply log | 14%; 5% | |
| the datapath's tables; the versions and ids held | 19%; 9% | |
| putting the batch together; of that, finding and copying its entries | | 6%; under 1% |

Nothing here is large, and most of it is the first touch of cold memory. So these were not built:

| idea | the most that it could gain |
|---|---|
| Encode a delta once for all its hosts. | 2% of a relay. Objects are encoded once already. |
| Sealed datagrams, with the stream for repair. | By estimate 15%, because the waking stays. It needs keys, numbering and a repair protocol. |
| Map the log and the guard. | 10% of a batch. A kill between the guard's two stores would then pass for a reboot. |

## What was tried

| change | by itself | kept |
|---|---|---|
| A turn of packets does not touch the control side, and the agent writes once a turn. | Side by side, the control side took 3,088 samples against 3,591. The first also asks for freshness less often, and has aws-lc. | yes |
| Ids are filed 128 at a time, buffers are reused, and a batch prefetches. | The ids' cost fell to a fifth. The whole did not move (3,204), but that build also had the gateways and new features. | yes |
| Unasked placement of a large tenant waits 600 ms more, and a proof of freshness wakes nobody. | Relays in churn: 0.92 and 0.96 cores, against 1.09 to 1.21. In `corvale` config is now 6% of the agents' CPU. | yes |
| At most 1 KiB of placement waits. | Not measured. During a storm of boots, applying was 43% of taking a batch, against 19%, and an edit carries that to all hosts at once. | yes |
| Hosts confirm a run of edits together, every 150 ms (22d25d87). | Relays 0.86 cores, hosts 6.9 against 7.0. **The median boot took 70 ms, not 10.** | no |
| Edits are merged for a host whose confirmations queue (559c41ed). | At twice the traffic: hosts 8.1 cores against 7.9, relays the same. **The median rule took 76 ms, not 16.** Not run at 4,000 hosts. | no |

| all that was kept | hosts, cores | relays, cores | p99 time to effect, ms |
|---|---|---|---|
| `corvale-failover` at 2,000 hosts, before; after, with another seed and other changes too | 6.9; 5.9 | 0.99; 0.77 | 291; 336 |
| at 4,000 on a quiet machine, alternately: before (3f261f8f) | 17.7 | 3.4 | invalid, 535 (failed), 460 |
| after, without the earlier calls and the limit of 1 KiB | 17.7, 16.8, 16.7 | 3.2, 3.1, 2.9 | 452 (failed), 606 (failed), 392 |

So at 4,000 hosts the hosts' cores are still full in `corvale-failover`, and its p99 has not moved. While every holder of a tenant must be woken for each of
its edits, one machine needs cheaper packets or a rule that reaches fewer hosts.

## A relay's restart and freeze

| change | gain |
|---|---|
| Agents use aws-lc, and so X25519MLKEM768 in place of P-384. | A handshake costs the agent 299 µs and not 1,108, by [the earlier figures](boot-storm.md#1-the-handshakes). The program grew by 2 MB; its PSS did not. Plain X25519 is as cheap, but weaker. |
| A snapshot is read from two followers. | It stalled the leader's writes for 100 ms. Not measured since, and no help while one member of three is down. |
| A peer that answers nothing has its agents called after 120 ms, not 240. | The slowest change after a relay's freeze took 295 ms, against 423. |

While a fleet is being loaded on one machine, one or two relays of four often still have their agents called away. In two such runs, probes from outside saw
no relay silent for 100 ms or behind for 160, so those probably said that they were starved.

## 40,000 subscribers

One run of `cargo bench -p meshgate-cli --bench subscribers -- 40000`, with 900,000 VMs and 32 relays, all on those 16 cores:

| | | target |
|---|---|---|
| one relay reads the store | 3.0 s | 5 s |
| all 32 read it at once, and every subscriber shakes hands and is served | 41 s | |
| an edit reaches the last subscriber: median, slowest of 20 | 113, 144 ms | 50 ms: **missed** |

That edit is at most 45 µs of a core for each subscriber, at both ends of its stream together. The run cannot show what relays and hosts with cores of their own would take.

## Wrong guesses

- That a boot does not wait for other hosts. It waits for their confirmations of every earlier edit, which [an older entry](pacing.md#not-built) had said.
- That a pace would save wake-ups. A host that is behind already reads several batches when it wakes.
