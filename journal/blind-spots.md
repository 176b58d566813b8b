# What work on speed could have broken unseen

Before the work on speed began, a review of 2f11008 planted 35 bugs of the kinds that such work invites, and 22
passed the benchmark. It also found two figures that misled. This entry has what we changed.
[mutants.md](mutants.md#the-second-set) has a planted bug for each check. The choices were argued, not built twice,
unless they give measurements.

## The number

**A refusal is never.** A run passed with 39% of its changes refused, because they left the figure. Each now counts
as infinite, unless the store had no majority. Refusals are all known, so they are not sampled. A deletion is not
timed, so its refusal counts against the boot that wanted its address.

**A boot waits for `ACTIVE`,** since Nova does. That changed the headline more than anything else here: on 40 hosts
a boot went from about 17 ms to 205 at the median, because the status waits for the relays' round of 200 ms.

| how to see the status | why, or why not |
|---|---|
| play Nova, and take its events | exact, but ports with a server make the API save events, so every workload's writes would change |
| a call that waits until the port is `ACTIVE` | one call, but a feature that only the benchmark would use |
| **read it every 3 ms, or every eighth of the time so far** | chosen. It errs only upwards, and costs about 20 reads for a boot of 200 ms and 6 for one of 25 |

**Whether `ACTIVE` is true** was first a violation: five probes within 20 ms, all lost. But one full queue loses five
probes as easily as one, so a sound run with some loss would have been accused. It is now a share with a limit.

**Boots and moves wait for the outside.** The first test of that showed boots of 1.7 s in a sound cluster. When the VM
later moved, it took its unanswered probes along and sent them again, and their answers were counted for the time when
they first left. Probes no longer move with a VM.

**Disturbed changes** are also given apart. Under faults the p99 was the length of the fault: 22.6 s in a small run
of `corvale-faults.toml`, whose undisturbed changes took 278 ms at most. A fault must have begun within a second of the
change. Otherwise a change that never takes effect would meet some fault sooner or later, and be excused by its own slowness.

**Each kind is judged by itself,** but by default only for being finite. Files that we cannot edit name no limit, and
a write storm is slow without being wrong. `limits.effect_ms` sets one. The limits for one tenant and for standing
connections follow from `first_try` for the same reason, and allow ten misses more, since most tenants have few connections.

## Sweeps of every kind

A boot in the largest tenant concerns 4,000 hosts, and `corvale.toml` has over 4,000 boots and moves. To sweep them
all would take millions of probes. So each action has a budget of one probe per host in a minute, and a change that finds
the budget out of debt is swept in full. That finds a host which ignores a kind of change. For one that missed a
single change, each agent's tables are compared with the API's listing at the end, by checksums over the tables
that packets use.

A probe that must fail is proof when it arrives. One that must pass is not when it is lost.

- **Five tries within 200 ms** accused a cluster that had only lost packets for a while.
- **Five tries over 3 s** let a planted bug through. A new rule is removed again after 5 s, and that excused the last tries.
- **Both.** Rules, routes and groups have a call on the same path that passes either way, and three lost probes beside
  two such answers are enough. The other kinds get the five slow tries.

`logs_contradicted` had two false causes. The log's time had the store's outage taken out, and was compared with a
probe's time that had not. And a lost probe counted as proof. With both mended it fails runs.

## Probes in a stall

They reached half of the load. A fixed budget for the fleet would have blurred the failover figures, where a thousand
probers wait at once and the network is fine. So each thread follows the median round trip of its ordinary connections,
and a prober waits half of that. The median leaves probes alone when one machine in ten is slow. A change of 30 s now
takes under 35 probes from each prober in a stall, where it took about 155.

## Rare traffic

Fragments, full packets, order, DHCP, ICMP errors and UDP callees that speak first are *spot checks*: one for 500
connections, on top of the load. They are sent once and judged as shares, so they need no retransmission and cannot
turn one lost packet into a violation. Port forwards and egress edits change the objects, so they are keys that are off
by default, and `rare.toml` turns them on. A VM renews its lease and never sends a DISCOVER, which a host would take as proof of a boot.

Forged tunnel packets are captured ones with one random bit changed. That needs no knowledge of the header, which is
still changing, and some of the bits are in the sequence number.

## Faults that hold

An agent injects `cut` and `lose` itself, so a second socket would escape them. Without root we cannot filter from
outside, short of borrowing each agent's sockets and attaching filters, which would miss sockets opened later and change
how TCP recovers in every fault test. So the benchmark checks instead: a host that applies a change while it is cut off,
or an agent with a UDP socket more than we know of, makes the run invalid. The second check earned its place at once,
when the tunnel got a socket for state messages. That one was covered.

## Many machines

One machine of 13 that lost three cores collapsed a run, and a trial of CPU alone had not picked it out. The trial now
sends what the run will: bare UDP from all to all, at each machine's planned rate. A slow machine makes a share of
everyone's packets late, so only those near the worst are relieved in each round. We tried it on ten loopback addresses with
a rate limit in nftables. One machine that was held to 1,000 of its 1,728 packets per second was named and relieved, and the
run passed. With all of them held, the run was refused.

With 150 addresses and almost no load, each machine's lab took 8.5 ms of CPU per second, whatever its share of the work.

| it grew with the machines because each | now |
|---|---|
| pinged 100 times per second, and woke 200 times to see whether to | 6,400 pings per second in all, and no other waking |
| woke twice for every move in the fleet | only if it has a part in the move |
| was woken for each notice of a batch, ten batches per second | once for a batch, and fewer batches beyond 250 machines |
| tidied up 25 times per second | 5 times, unless it probes gateways |
| had a thread for each core, so that 1,000 on one machine ran out of process ids | two threads, except on machine 0 |
| emulated some of the outside, up to 64 of them, and so probed every gateway | only as many as the load needs |

The same 150 addresses, in a debug build on a busy machine, then woke about 180 times per second each where they had
woken about 230, but took 1.42 cores where they had taken 1.27. Two more things had to go.

- **A guests' thread woke for every frame, and once more a tick later.** It now ticks only at over 1,000 frames per second, and
  does not wake for the timers of connections that have ended. With 130 addresses its wake-ups fell from 274 per second to 130
  and 161, and its CPU from 8.4 ms per second to 6.6 and 7.6.
- **All machines read their cgroups at the end of the warm-up.** With 1,000 on one kernel, that second cost 54 s of CPU, and
  stopped everything for long enough to break 716 connections. Beyond 16 loopback addresses there is no cgroup now.

`corvale.toml` at scale 0.25 for 14 s, with 1,000 hosts on 1,000 loopback addresses and 8,000 connections per second, on 32 cores:

| | the lab's cores | p99 time to effect | set-up p99 | first try | result |
|---|---|---|---|---|---|
| with the cgroups | 9.2 | 2,291 ms | 3,080 ms | 85.3% | failed |
| 2083062 | 6.0 | 33 ms | 7.6 ms | 100% | passed |

That is 6 ms of CPU per second and 36 MiB for each machine. Three quarters of it is the guests, which wake for their frames.
At full scale each machine's plan takes twice the memory, so 1,000 did not fit beside other work, and were not tried.

## The saturated run

One run with round trips of up to 61 s reported three things that should not depend on load. We made each again in
virtual time; `tests/accusations.rs` has them from both sides.

| it said | because | whose |
|---|---|---|
| `out_of_order` | A rule that was added again passed on a host so late that it had never removed it. That looked like a later change before an earlier one. Lost probes had no part in it. | the judge's |
| a DNS reply reached another socket of its VM | After 30 s the flow has expired, and after 5 s a VM that is short of ports may reuse its port. No NAT can tell the late reply from the new socket's. A server's datagram now keeps its request's time, so the oracle knows its age. | the judge's |
| a translation changed | Two histories are lawful and were accused: a datagram from before a timeout that arrives after one from after it, and a copy of a first request that waited out the timeout. A third is the product's: a VM that is short of ports takes one from a standing DNS exchange. We no longer have the run, and cannot say which it was. | perhaps either |

## Cost

An agent's child processes were not counted. The benchmark now puts itself in a cgroup, in which all its children are
born, and reports what no role accounts for as `children`. Without the right to make one, it walks the agents' descendants
at the start and the end, which misses one that has left its parent.

The checks themselves cost something. These are runs of `corvale.toml` at 4,000 hosts and 20,000 connections per
second, on 32 cores of an EPYC. The product also changed between the two commits, so the difference in its CPU is not all the checks'.

| | 2f11008 | dc9d453 |
|---|---|---|
| verdicts | invalid (the machine lost 400 s to its hypervisor), passed | invalid (generator 176 ms late), passed |
| in the run that passed: generator's cores, and its p99 lag | 3.17, 1.6 ms | 3.23, 26 ms |
| frames sent; of them sweeps | 13.2 million; 141,007 | 13.8 million; 225,295 |
| CPU per connection | 996 µs | 1,115 µs |
| p99 time to effect: all, boots, moves, rules | 140, 167, 96, 154 ms | 411, 474, 217, 235 ms |

Sweeps wake quiet hosts, which is the dearest thing that a packet can do. After these runs we cut the new ones to a third:
their round was 20 s.

## `wrongly_allowed` in an overloaded run

One run of `corvale-failover` at 3f261f8f, on a machine that lost CPU to its hypervisor, had 147 `wrongly_allowed` and 3 `logs_contradicted`. Its report was not kept.
Does overload let a forbidden packet through, or were deletions only late? These runs of that workload are of ca0e2fc6, on 16 cores.

| disturbance | `applied_late` | `wrongly_dropped` | `wrongly_allowed` |
|---|---|---|---|
| 2,000 hosts at 36,000 connections a second, which fills their cores | 0 | 0 | 0 |
| at 14,000, with each core taken away for 27% of the time, in bursts of up to 1.2 s. Every host logged each change within 2.3 s | 18,085, from probes that failed | 514,004 | 0 |
| 1,000 hosts, with both relays stopped for 3.8 s, of which the judge was not told | 15,893 | 0 | 2,205 |

So overload alone let nothing through, and late config does give that name to a packet that a deleted rule admits. That is the likely cause, and is not proved.
No run had a `logs_contradicted`. The second run was invalid, as its generator was late.

## Still unseen

No connection idles for longer than the run, which in `soak.toml` is half an hour.
The check that tunnels are encrypted reads the agents' own captures. A sweep misses
a single host that is up to 3 s late with a boot, a move or a floating IP, if its log lies as well.
