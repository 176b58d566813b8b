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

## The cases of leaks and lost data

CI played none of `tests/cases`, whose 770 cases take hours. It now plays the 13 in [`ci.txt`](../tests/cases/ci.txt), after the smoke run and with the same build.
Each stands for one kind of leak or loss. Most judge only that something forbidden did not arrive, which a slow machine cannot make false. Cases that also count the allowed datagrams, or that allow a change some seconds, were left out.
The power cut is the exception: it wants writes back within 30 s. Before they went in, all 13 held twice on the `dev` build at load averages of 200 to 300. They took 17 to 42 s each, and 325 s together.

## A rolling restart of gateways lost packets once

`a_drain_and_a_rolling_restart_lose_no_packet` failed on c41d8152, beside compilers that had a higher priority, at a load of 120. It lost 169 of 9,056 datagrams, which fits eight flows for 420 ms.
One host had dropped 9 as over a second old, so processes stood still for that long. The hosts dropped none of the others, and a border router that was late to leave a gateway would explain them.
**That is a guess.** Twelve further runs on a busy machine passed, and so did four in which a gateway was stopped for 420 ms during the restarts. The test was not changed.

## A submission that was refused

The work after a2d41ff2 was first meant to be release 0.5.0. CI refused it for [one unsteady test](bugs/0.5.0/KN122-a-late-datagram-taken-for-a-forbidden-one.md), so a2d41ff2 is that release, and the work is a part of 0.6.0.
Its commits were lost, and its files are in 64a12141 and d952123a. So the journal names some commits that are not in this history: 1755f7ae, 2358981d, 83c19770, b2d49ac1, c41d8152, f1d377f3 and 3c011450.
The last of those has the programs of 64a12141. Entries of that time call it "the release" or "0.5.0".
