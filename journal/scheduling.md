# Scheduling 4,000 hosts on one machine

**The problem.** On one machine, the slowest changes were those whose hosts waited for a core. A throw-away build traced a
large tenant's edit at 50,000 connections a second: the last relay had it after 19 ms, and the last host applied it after
819, of which 735 were spent waiting for a core. Linux's usual scheduler shares a core equally among those who want it, so
the host with the most packets waits longest. Real hosts have a machine each, so this tail belongs to the lab.
**So does the gain below. Compare two builds of the product under the same `--scheduling`.**

## The options

`corvale.toml` on a virtual 32-core EPYC, one run each, shortened to 26 s with its events at their usual rates:

```sh
bin/meshgate bench workloads/corvale.toml --scheduling KIND --out /tmp/run --set traffic.connections_per_s=RATE \
    --set duration_s=26 --set event.0.at_s=1 --set event.0.vms=1200 --set event.0.over_s=24 \
    --set event.{1,2}.{at_s=1,count=24,over_s=24} --set event.3.{at_s=12,vms=400,over_s=4}   # one --set for each
```

The relays' pacing was off in every run. Times are p99 in ms; rules and routes have so few samples that theirs is the maximum.
"Withheld" is the cores that the hypervisor gave to others, on average.

| /s | scheduling | hosts' cores | effect | boot | move | rule | route | set-up | µs a connection | withheld | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 20,000 | `shared` | | 493 | 569 | 315 | 332 | 364 | 221 | 1,151 | 0.2 | invalid: guests 139 ms late |
| | `split` | 20 | 141 | 243 | 58 | 269 | 110 | 37 | 1,101 | 0.5 | passed |
| | **`real-time`** | 18 | **53** | 62 | 37 | 66 | 55 | 35 | 902 | 0.1 | passed |
| | the same, hosts without naps | 21 | 79 | 92 | 40 | 117 | 117 | 41 | 1,008 | 2.2 | passed |
| 50,000 | `shared` | | never | never | 22,778 | never | never | 10,224 | 619 | 0.4 | failed; first try 54% |
| | `split` | 21 | 1,061 | 1,190 | 546 | 1,137 | 1,128 | 303 | 558 | 0.1 | invalid; 1 broken connection |
| | `real-time` | 27 | never | never | never | never | never | 16,515 | 578 | 3.4 | failed; 103,200 reconnections |
| | the same, hosts without naps | 21 | 2,659 | 3,044 | 2,096 | 3,618 | 3,388 | 721 | 553 | 0.7 | failed; first try 97.6% |

`real-time` is the default for a crowded machine, and `split` is what is left of it without root. The runs without naps
show no gain, though their noise could hide one, so the naps stay.

In real time nothing preempts a host, so a flooded one would starve the 200 others on its core. An agent therefore yields
after 2 ms of work, and the policy is `SCHED_RR`, whose 100 ms slice catches one that does not. The cores that take most
device interrupts are never the hosts': in the throw-away build, writes stalled for 2 s when hosts had the disk's.

## Who gets how many cores

| rule | what happened |
|---|---|
| By hand, as in the throw-away build. | It suits one machine and one rate. |
| Once, in proportion to the plan's expected cost. | With 520 hosts on four cores, the estimate gave the hosts one. It was full while the other three used 1.8, and 5% of connections worked at the first try. |
| Start so, and move a core each second to the side that is fuller. | The table above. At 50,000 a second both sides were full, and the hosts crept up to 27 cores. The relays then starved, and their agents' handshakes kept the hosts full. |
| **The same, but the hosts take no core that would leave the rest over 75% busy.** When both sides are full, the hosts give back what they have beyond the plan. | Kept. |

My wrong guess was that a side's use says what it needs. Once both are full it says only what each has. The two also differ:
a full host takes more packets at each wake-up, and so gets cheaper, while a starved relay makes more work.
