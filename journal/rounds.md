# What 1,000 changes a second cost relays and hosts

**The problem.** At that rate [each relay](runs/0.5.0/after-churn.md) used 0.7 of a core for its 500 hosts, and its link was so busy that a bare round trip to it took 15 ms, against 3 elsewhere. Every boot crosses that link three times.
Hosts were woken about 150 times a second each.

## Rounds

Large tenants could wake every host 50 times a second, which is 25,000 sends for a relay. They also took turns at that budget, although a batch carries all that its host lacks.
So the tenant that is on every host waited for the others' turns, and then paid for their hosts again.

Now all that wait go in one round, which pays for each host once: 90 µs, or 45 ms for 500 hosts. That is 11,000 sends a second at most. The price is a wait of up to 45 ms for an edit, once there are more than 22 a second.
In `the_edits_of_many_large_tenants_share_their_rounds`, fifteen tenants' edits each arrive within two ticks, and under the old rule they did not.

An edit was also priced by all the bytes of its transaction. A revocation that was saved with 500 boots cost 87 ms, and with 1,500 it was left to the periodic round. Those boots are sent in any case, so only the edit's own bytes count now.

**Not built: packing a round's entries.** A boot takes about 70 bytes for each host, so the burst is 70 MB a second for each relay. [Packs](packs.md) would cut that to a fraction. But each host would then spend more on unpacking than it saves on decrypting, and the links were short of packets and not of bytes.

**Not built: pricing a round by the time that its sends take.** The relay's own time is a third of the price. What was short was the link behind its socket, which the relay cannot see.

## The config log

A host logs about 50 kB a second of the largest tenant, and rewrites its log whenever that has doubled. All hosts log the same changes, so all did it at the same change, on the thread that applies changes, and then each wrote and synced its whole log.
I found that by reading, after the p99 of edits had stayed far above their median.

The merge now runs on a thread of its own, while the log goes on growing. Each host begins it at its own point, between 2 and 2.8 times the last size, and waits for it only at three times that size.

**My first version (b2d80633) kept the old limit, and so began between 1.5 and 1.9 times.** That made rewrites 40% more frequent. It also moved them into a run of 24 s, which the old rule had probably ended just before.
It is in the failed runs below, and is one suspect for them. The present version has not been run at that size.

## 1,000 hosts on one machine: worse

The target is a p99 of 100 ms for `corvale-churn` with 1,000 hosts, 2,000 connections a second and `--threads 6`, on 32 quiet cores. **It is missed by far, and the new build is worse than the old.**
The builds took turns, and both had the plain `release` agent. Times are p50 and p99 in ms.

| seed | build | time to effect | an edit reaches 90% of the hosts | a write | verdict |
|---|---|---|---|---|---|
| 1 | 6d6dcee4 | 115; 542 | 156; 494 | 36; 251 | passed |
| 1 | 728a20ff | 230; never | 172; 494 | 21; 80 | **failed:** 2,604 late, 40 broken, 2,312 wrongly dropped |
| 2 | 6d6dcee4 | 588; 6,129 | 446; 1,015 | 93; 599 | failed: 175 late, 25 broken, 586 wrongly dropped |
| 2 | 728a20ff | 1,631; never | 746; 4,539 | 63; 335 | **failed:** 1.5 million late, 239 broken, 5,797 wrongly allowed |
| 3 | 6d6dcee4 | 57; 232 | 82; 164 | 15; 82 | passed |
| 3 | 728a20ff | 134; 6,483 | 127; 289 | 15; 63 | **failed:** 513 late, 25 broken, 610 wrongly dropped |

Every run used about 30.5 of the 32 cores: 15 to 16 for the hosts, 3 to 4 each for API servers and the store, 2.3 for gateways and 1.5 for relays. So the machine is full, and a host that gets less than it needs falls seconds behind.
Halving the rounds did not lower the hosts' CPU time, which I had expected.

**The cause of the difference is not known.** The two builds also differ by the version floor, carried streams, packs, and a shorter wait for a silent relay. Writes became quicker, and the loss is at the hosts.
In seed 3 a boot was `ACTIVE` at 46 ms against 37, but its probes passed at 118 against 55. Only a summary of each run was kept, with no counters.
With 60 hosts at a quarter of the rate, on five busy cores, one pair of runs showed no such loss: 583 and 1,735 ms before, and 327 and 1,054 with e3c26d86. Its hosts used 5% more CPU.

| further runs, of 728a20ff unless named | writes saved; refused | a write | time to effect | |
|---|---|---|---|---|
| the burst, 6d6dcee4 | 56,622; 15,997 | 97; 3,206 | 1,800; never | 3,021 late |
| the burst, seed 1 | 53,714; 31,578 | 153; 3,299 | never | hosts fell 20 s behind; 5 mistranslated |
| the burst, seed 2 | 58,039; 13,132 | 140; 3,632 | never | the same; 7 mistranslated |
| the burst, seed 3 | 63,017; **0** | 35; 169 | 867; never | 2,081 late |
| members make the changes, with `--fanout-mib-per-second=4096` | 42,283; 0 | 47; 187 | 507; 6,621 | 583 late |
| 2,000 changes a second | 50,028; 2,453 | 79; 1,217 | never | hosts fell 20 s behind; 21 mistranslated |
| 4,000 changes a second | 87,762; 7,231 | 350; 8,719 | never | the same; 2 mistranslated |

All of those failed. **So on one machine the hosts' cores fail first, at about 1,000 changes a second.** The mistranslated and wrongly allowed packets came in runs whose hosts were many seconds late, and the benchmark rests an address for only 1 s. They were not traced.

### Later, the loss was gone

The same steady run, with df0affb7 in the place of 728a20ff, on another such machine and new seeds. All six runs passed, and none refused a write. Each was preceded by `corvale` on 4,000 hosts at 20,000 a second, and those six passed too.

| three pairs, in turn | 6d6dcee4 | df0affb7 |
|---|---|---|
| `corvale-churn`: time to effect, p50 | 81; 51; 53 | 62; 38; 55 |
| its p99 | 307; 213; 187 | 286; 200; **303** |
| its hosts' cores | 15.9; 15.0; 14.9 | 14.9; 13.7; 14.6 |
| `corvale`: time to effect, p50 | 30; 8.2; 8.1 | 14; **10; 9.2** |
| its p99 | 212; 72; 70 | 138; **88; 79** |
| its CPU for a connection, µs | 1,281; 1,065; 1,025 | 1,191; **1,100; 1,083** |

The first pair ran while the machine was disturbed. In the other two, `corvale` was a little slower, and took 3 to 6% more CPU. The old build also did better here than above, so the machine may explain part of the earlier loss, and the later rule for the config log the rest.
The target of 100 ms is still missed.

### The wrong packets of late hosts

To trace those, 777e8ba8 ran the same workload with 60 hosts, 200 changes a second and 1,500 connections a second, while a script let some agents run for only 0.3 to 3 ms at a time. The benchmark knew of no fault.
In six runs that starved all hosts, some hosts, the gateways or both, agents fell 6 to 15 s behind, and 8,600 to 305,000 changes were applied late. Nothing leaked, and nothing was mistranslated.

One packet was wrongly allowed. A VM's probe reached its own tenant's deleted VM on the same host, whose address had gone to a new VM, at a host that was seconds behind. No peer or gateway was on that way, so no floor could stop it.
That is promise 1's deadline missed for lack of CPU, and no second bug. The 5,797 fit that, but their examples were not kept. **The mistranslations did not come again, and stay untraced.**

## What a host does for a change

In a profile of 40 hosts at 600 writes a second, a third of their time went to packets, a quarter to taking in batches, and 7% to listing their devices. Entering the entries into the tables was 6%. No one function had more than that.
A third of the listing was finding each port, only to see whether it is on a provider network. That is now skipped for a tenant that has none, which was not timed.
Open flows are judged again only at their next packet, so applying a change does not walk them.
