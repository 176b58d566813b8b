# Register 6 and 7: wrongly allowed and mistranslated packets in overloaded benchmarks

**How it showed.** In several runs before release 0.1.0, most of whose reports are lost.

**Cause.** Probably late config, where the judge was not at fault. A host forwards on its last config, as promise 5 demands, and the judge counts what that allows from 3 s after a change.
The run of [R30](R30-late-hosts-probed-harder.md) showed that again. Its relays were starved by other work, agents opened 664,000 streams, and changes came over 76 s late.
It counted 76,578 packets as wrongly allowed, and one as mistranslated: it came from a floating IP that was not its VM's. Those were not traced one by one.
The judge gives that last verdict to any use of a floating IP over 3 s after it was moved, so a late host and gateway explain it too.

**Fix.** None of its own: see [R5](R5-slow-path.md), R30, R31 and [R50](R50-race-among-starved-relays.md). Seven overloaded runs since had neither violation: `benchmarks/full-link --load 3` and `benchmarks/few-cores` twice each, and
`nat`, `reuse` and `relay-loss` with 200 hosts and 16,000 connections a second on two cores. All still failed or were invalid. On the full links the slowest change took 5.1 and 6.7 s,
the slowest bare round trip 7.6 and 9.2 s, and about 550 connections broke. The run with starved relays was not repeated.

**Test.** Those of R5, R30 and R31.

**Cost.** None.
