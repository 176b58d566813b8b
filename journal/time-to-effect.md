# A time to effect that is harder to flatter

The first measure was the slowest of 8 probers. A review made the quiet hosts 2.5 times slower (202 ms
to the last host, not 74 to 89), and the headline stayed as good: 11 ms, against 14 to 32. A prober calls
every 2 ms, that makes its host "busy", and relays tell busy hosts first. The probe caused the priority
that it measured. The choices below were argued, not built twice.

## Who says that the last host has a rule

| option | why, or why not |
|---|---|
| probe every host repeatedly | 2 million probes per second for one edit on 4,000 hosts, and every host becomes busy |
| the agents' apply logs | exact and free, but written by the thing under test |
| single probes only | honest, but one probe says only "not yet" or "already", so the time is coarse |
| **the latest of the probers, the logs, and 16 single probes** | chosen |

The single probes leave at moments that are a factor of 1.5 apart, each to another quiet host. If the
quiet hosts are all slower than their logs say, the figure is too low by that factor at most; in a test
with quiet hosts 300 ms late, they showed more than 200. One lying host among thousands escapes them, so
each deleted rule is also tried once on every host after 3 s. In `corvale.toml` the single probes were
3,606 and the sweeps 140,983, beside 869,046 repeated probes and 121 million frames.

A single probe that should pass and is lost looks like a late change. We accept that error, because it
can only make the figure worse, and the report counts such contradictions.

Boots, moves and floating IPs do not wait for the last host. A host that has traffic for the VM asks for
the news, so the probes see what a user would.

## Moves

The old guest was stopped from the `activate` call until its answer, and so never ran on a host that did
not expect it. Real Nova calls `activate` after the guest has resumed. Now the guest resumes first, announces
itself, and is timed from then. Only its 50 ms of downtime excuse a connection. Excusing all the time
until the activation was simpler, but would have hidden the very gap that this is meant to show.

**A wrong first version** lost the frames that reached the old host during the downtime, as QEMU does. In
a test with a VM that moves every 25 ms, a connection was then called broken: retransmissions come at
multiples of 200 ms, so once one met a downtime, all did. `bounce` with a round period would have accused
Meshgate of the benchmark's own rhythm. Those frames now follow the VM, as they did before.

## Sampling

At most 100 changes per second are probed. The boot storm has about 160, so its seconds, which are the
slow ones, had too few votes. Each sample now counts for its second's changes over its second's samples.
In `corvale.toml`, 623 of 4,820 changes are not sampled. Probing them all would add most load exactly
when the fleet is busiest.

Below 100 samples the p99 is only the maximum under another name. `effect_ms` then has `null`. Other
fields keep their number in `report.json`, because scripts read them, but it is not printed.

## Invalid is not failed

A generator that ran 40 s late used to end with "violations". A run is now invalid if the generator's
p99 lag is over 100 ms, which is half of a guest's first retransmission timeout; or if it ever stalls for
1 s, a third of the silence that counts as a broken connection. A stalled guest cannot cause a leak or a
duplicate, so those fail even an invalid run.

Frames that found an agent's ring full used to count among the generator's own losses. A paused gateway
would then have made a run invalid. They are `ring_drops` now, and count against Meshgate.

`idle.toml` checks nothing on purpose. It first had to say so with a key, for fear of a mistyped `--set`,
but that made older copies of the file invalid. Now a plan with no traffic and no changes at all is valid.
No single typo gives such a plan: it takes seven zeros.

## The hold-down

Meshgate rests an address for 20 minutes between tenants, which is longer than a run. The benchmark
shortens that to 1 s, so that reuse is still tested, and the report says so. A floating IP that stays in
its tenant waits for nothing, and is timed from the first call.
