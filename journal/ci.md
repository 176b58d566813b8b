# Which checks run side by side

CI took 23 minutes on 32 cores, one step after another, and the aim was 12. It had also failed on a slower machine for [a lack of CPU](bugs/0.4.0/a-slow-write-taken-for-a-wrong-refusal.md).

| seconds, one run each | before | with two lanes of tests (6e831176; df0affb7) |
|---|---|---|
| the build and the lints | over 143, unoptimised | 162; 166, optimised and side by side |
| the Rust tests | 869 | 417; 443 |
| of those, the program `commands` | 354 | 144 |

**Kept.** The lints, the Go tests and the guest's image run beside the build. A failed step no longer hides the later ones' results. One test played eight histories in turn, and now plays them at once.

**Lost: two lanes of tests (cf501168).** The tests that only compute ran at the lowest priority beside those that start real processes, which hid their four minutes. But the load then stood at 60 to 90,
and the second run failed on [two races](bugs/0.4.0/two-races-in-tests.md) in tests that had run while both lanes did. Those races were real, and two runs do not show that the lanes exposed them.
But about 420 tests start real processes, more races are likely among them, and a false failure costs more than two minutes do. So the tests run alone again.

**Slower on purpose.** `make smoke` played 17 clouds at once, at a load of over 130. It now plays 11.

The aim of 12 minutes is missed. What stands in the way is that the real-process tests and the smoke run each need a machine with idle cores.
