# Building the agent by a profile

**The problem.** An emulated host's wake-up cost 30 µs, where a bare one's costs 11, and [no function had over 5% of it](full-cores.md).
[Earlier work](prefetching.md) had blamed each process's cold data, and found shared code to be cheap. **That was wrong: the code's layout was a sixth of the cost.**
In the profile, functions of a few instructions that read no new memory had 0.3% each.

Each column is one run of `benchmarks/compare-agents.py --per-host 8`, in which the hosts take the builds in turn, on 12 cores of a busy virtual Xeon. All builds are static.

| µs of CPU for a packet | 1,200 hosts | 1,200 hosts | 900 hosts |
|---|---|---|---|
| the `release` profile | 30.4 | 32.8 | |
| optimised as a whole, as `make build` was | 27.9 | 30.0 | 31.3 |
| and by a profile of `corvale` alone | | 23.9 | 24.9 |
| **and by a profile of three other workloads and of real guests** | | | 26.2 |

The last is kept, although it is 5% slower here. The compiler optimises a branch that the profile never took for size, and `corvale` takes none for a real device, IPv6 or a balancer.
That row's source is also a few dozen commits later, and it counts more of the code as hot. Those three causes were not separated.

Real guests lose nothing by it. In two rounds of `benchmarks/one-host/ratio.py` on the same cores, streams were 8 to 23% faster than without a profile, and connections 7 to 32%.
The rounds of one build differed by up to a third, so that shows no gain.

## Where the profile comes from

| option | result |
|---|---|
| Record it in each build | not built: every build would need root, `llvm-profdata`, and two more minutes of traffic and a second compilation |
| **Commit it, and record it again with `make profile`** | kept. It has 1.4 MB |

A stale profile costs only speed. The compiler warns of each function that has changed, and ignores the profile for it. It silently does so for all of a crate whose symbols have: after a new compiler, version or dependency.

## What failed

- The lab kills its agents, so they must count in a mapped file. `llvm-profdata` calls such a file truncated unless value profiling is off.
- mold 1.10 links a static agent that crashes at its start. Rust's own linker does not.

## The profile of 0.5.0

It was recorded on b2d49ac1, in a plain checkout. One fix of moves came after that. The first recording ran beside a compiler, and its three emulated runs were overloaded, which would have made the code for shedding look hot. It was thrown away.
For the second, the agents had priority on 21 cores, and all three runs passed. Other work still ran on that machine. The profile's gain was not measured again.
