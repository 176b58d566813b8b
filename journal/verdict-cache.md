# A cache of verdicts in each worker

**The problem.** A host forwarded 0.17 million small packets a second on one core, and 0.35 million on six. Open vSwitch with DPDK did 0.73 million on one, without a cipher.
A profile showed three walls of about equal height: the TAP's system calls, UDP's, and 1.55 µs of work under [the lock](the-lock.md). The last is the only one that more workers do not lower.
A spike that repeated UDP verdicts from a table did 2.3 million with the other two walls taken away, and 0.9 to 1.3 times as many as before with them.

[The cache's page](../docs/internals/verdict-cache.md) says how it works today. **No real NIC was used for any figure here.**

## Where a hit is decided

The spike decided hits without the lock. It would then have needed a second copy of all that a packet does: a meter for each worker, stores into the flow's record beside its writer,
a lock for each peer's nonces and replay window, and a wait for all workers' batches before any change is confirmed or any slot is used again. Ports with QoS, a log or a capture would have had no cache.

Here a hit replaces only the *stage*, which is a pure function, and is decided in the worker's turn at the lock. The executor carries it out like any other verdict.
So nothing has two writers, nothing is waited for, and counters, limits, TCP's state and the file of connections cannot go wrong in a new way. The price is that the executor's part stays under the lock,
and so do the peers' sequences and replay windows. What has left it is the cipher, and the cache misses: a worker fetches a batch's entries and flows before its turn.

## Measurements

All are from four cores of a virtual AMD EPYC whose other 28 cores were busy, and at times these four were shared too. The programs are release builds without link-time optimisation or a profile.
So compare only within a row, and take no ratio below about 1.2 for a difference.

**With the other two walls taken away** (`cargo bench -p meshgate-datapath --bench host -- workers`). Threads take turns at one host as the agent's workers do, with 120,000 answered UDP flows in scattered order, and the cipher included.
In millions of packets a second:

| | without the cache | with it | three runs at a load of 100, without; with † |
|---|---|---|---|
| one worker receives | 0.75 | 1.36 | 0.62 to 0.84; 0.81 to 0.92 |
| one worker sends, to 8 peers | 0.63 | 1.14 | 0.53 to 0.64; 0.88 to 1.06 |
| the same, while a port of the tenant comes or goes 50 times a second | 0.66 | 0.90 | 0.45 to 0.47; 0.90 to 0.93 |
| two workers send | 0.61 | 0.91 | 0.43; 0.68 to 0.76 |
| four workers send | 0.59 | 0.86 | 0.27 to 0.47; 0.50 to 0.91 |
| one worker sends TCP; the same over IPv6 (one run each) | | | 0.65; 0.78, and 0.58; 0.70 |

The first two columns are one run. † These used a variant that reads each flow before the turn, in place of a prefetch. With four workers it gave 0.69 to 0.75 against 0.44 to 0.85 in alternated runs, and it seemed to cost the receiver. It was not kept.

So the cache gives about 1.7 times for UDP, and 1.2 for TCP in its one run. Under 50 unrelated changes a second, 0.79 to 1.06 of the rate remains, and the target is 0.9.

**Workers do not scale on free I/O, and this design is why.** The target was 3.5 times for four workers, and the spike reached 4.5. Here four are slower than one, because nearly all that is left runs under the lock.
In a profile of one worker, the hit took 24%, half of it waiting for the flow's record in spite of the prefetch. The cipher took 6%, and the rest is a flat spread of parsing, the commit, the meters, the header and the clock.
**The lock therefore bounds a host at about 0.9 million packets a second, where it was 0.6.** Through TAPs a worker does about 0.1 million on this machine, so that is not yet the wall that a VM meets. With vhost-user it will be,
and hits must then leave the lock as in the spike. The voiding is ready for that, but the executor's part is not.

**Through TAPs and the kernel's underlay** (`benchmarks/one-host/packets.py`), with one forwarding core on each host. In thousands a second, from three runs:

| | before | now, `--cached-verdicts 0` | now | Open vSwitch with DPDK, first run |
|---|---|---|---|---|
| packets of 120,000 flows | 96, 99, 86 | 92, 99, 90 | 104, 100, 91 | 550 |
| packets of one flow | 173 | 181 | 168 | 2,933 |
| connections | 12.3, 13.0, 12.2 | 9.5, 13.9, 13.0 | 9.4, 10.9, 12.7 | 93 |
| a round trip's median, in µs | 52 | 55 | 48 | 10 |

**No gain shows there,** as the spike had foretold. The kernel has 70% of the sender's core. Packets are at 0.19 of Open vSwitch's, against a target of 0.8, and connections at 0.1, against 0.5.
Connections may have become slower: a short one pays for learning and gets no hit. These runs cannot tell. In the first, a compiler shared the cores.

## What bounds several workers

With [rings and shared datagrams](mapped-rings.md), the code that runs under the lock had 10% of a sender's core and 22% of a receiver's, by its symbols in one profile. The kernel had 71% and 62%.
So through TAPs the lock would be full at between four and ten workers, less what each hand-over costs. Four workers on real devices need 16 cores, and were not timed. Hits therefore stay under the lock, since the only way out is a second copy of the executor's rules.

Two small things were done. A worker keeps the lock for up to 40 µs, so that a read of 64 packets takes one turn and not four. And the wait for a flow's record "in spite of the prefetch" has a likely cause in the benchmark:
its table is on the heap, where a record lies across two cache lines, and only the first was fetched. Reading the record before the turn did not end that wait, which a dropped prefetch would have predicted.

| free I/O, at a load of about 100; millions a second | before | after |
|---|---|---|
| one worker sends | 1.43, 0.84, 0.79 | 1.11, 0.92, 1.25 |
| four workers send | 0.73, 0.96, 0.64 | 1.23, 0.68, 0.86 |

That is within the noise. An earlier set, with only the longer turns and some inlining, took four workers from 0.98, 0.71 and 0.45 to 1.19, 0.84 and 0.79. **The target of 3.5 is missed as before:** on free I/O about two thirds of a packet's time is under the lock.

## Voiding

Three ways were weighed.

- **Void a tenant at each version.** In the spike, ten voidings a second cut 2.3 million packets to 0.55 million.
- **Void by a call wherever something changes.** About twenty places write a tenant's tables, several of them on a packet's way, and others were being added at the time. One forgotten call is a wrong packet.
- **Make the tables unreachable but through a type that notes the change.** This was chosen. The plain `get_mut` voids everything, so a place that nobody has thought about is slow, and not wrong.
  Two places called it for every packet, and now look first whether there is anything to change.

A change is noted under its *subjects*, in a table of 65,536 moments, and a verdict compares its own subjects' moments with its age. So a change costs the same however many verdicts it voids.
Only rules and plain ports are narrow. A port with pairs, or one that a route leads to, voids its tenant, since it decides where others' packets go.

## What the comparison found

With debug assertions every hit is compared with the stage's own verdict. That found two mistakes, and reading found two more.

| found by | the mistake | what was done |
|---|---|---|
| the test against a model of Neutron | The pipeline skips checks for a flow that the present version has allowed. A verdict that was learnt then was repeated after an unrelated revocation, when the pipeline looked closer and added an objection. | An entry records how closely it was looked at (`Scrutiny`). A flow therefore misses once or twice more after its tenant's first change. |
| the simulator, in 13 of about 25 seeds with balancers | A client's host asks for a member's lease when that is due, from within the stage. A hit never asked. | The hit calls that check too. |
| reading | A DHCP message is judged by its data, which the key lacks. | DHCP's ports are never cached. |
| reading | Whether a stateless port's packet uses a flow depends on the clock, for a while after a move. | Its untranslated flows are not cached. |

The version floor and the cut-off between projects arrived while this was built. Both are checked again at each hit, so that a floor which rises for one group's rule voids nothing else.

## Planted bugs

Eleven bugs were planted in the voiding, one at a time, and the tests in `datapath/tests/host/cached.rs` were run. The comparison caught eight. The other three needed new tests, and were then caught too.
All are now the mutants whose names begin with `cache-`. They were switched on in one build, and have not yet been run by `make mutants`.

| the bug that survived | why | what catches it now |
|---|---|---|
| A local port keeps its edition whatever happens to it. 200 tests of moves, runs and NAT passed too. | Each such event in the tests also changed the port's config, its place or its flows. | A port is frozen while its host hears no relay, or an unreported process takes its device. |
| A port that is a route's next hop counts as plain. | A router does not pass over a missing next hop, which was a wrong guess. Only an uplink does. | An uplink's missing next hop comes. |
| A balancer's flows do not rely on every change. | Its own port's address is in most of those flows, and voids them. A call from the outside that keeps its source lacks that address. But the port then lends a floating IP, so that its edit voids the tenant, which a first test overlooked. | The same call, with the balancer's port bound to a host. We know of no such config from the API, so this guard may be a second line of defence only. |

## What went wrong on the way

- **The first table was slower than the pipeline.** Its entries had 32 bytes, and it grew fourfold. With 120,000 flows, a short run through TAPs gave 91,000 packets a second with it and 102,000 without, on a busy machine.
  The profile had 6.5% of the sender's core in the two loops that only prefetch. The flow table's own index is small, so the cache had replaced a cheap miss by a dear one. Entries now have 16 bytes, the table is sized by the number of flows and asks for huge pages,
  and no branch in those loops depends on what they read. These three were not measured apart.
- **Ways were first kept in sets of four.** A passing way then pushed out one in use, and with it all its flows' entries. They are now in sets of 16.
- **A reopened tuple could have missed for ever,** behind the entry of its earlier flow. A new entry now replaces one with the same key and way.

## What was not built

- **A cache for gateways.** A gateway looks no flow up. In the profile that began this work, its decisions were 15% of its time, and its system calls and loop nearly all the rest. Its workers do take batches in place, and use the cipher outside the lock.
- **A trait for the underlay.** It would have one implementation. Devices have had theirs since [the rings](mapped-rings.md).
- **The peers' windows outside the lock.** See above.
