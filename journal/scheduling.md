# Scheduling 4,000 hosts on one machine

**The problem.** On one machine, the slowest changes were those whose hosts waited for a core. A throw-away build traced a
large tenant's edit at 50,000 connections a second: the last relay had it after 19 ms, and the last host applied it after
819, of which 735 were spent waiting for a core. Linux's usual scheduler shares a core equally among those who want it, so
the host with the most packets waits longest. Real hosts have a machine each, so this tail belongs to the lab.
**So does the gain below. Compare two builds of the product under the same `--scheduling`.**

[Fan-out](fan-out.md) has what came later: why 50,000 a second collapsed, a better split, and idle cores that poll.

## The options

`corvale.toml` on a virtual 32-core EPYC, one run each, shortened to 26 s with its events at their usual rates:

```sh
bin/meshgate bench workloads/corvale.toml --scheduling KIND --out /tmp/run --set traffic.connections_per_s=RATE \
    --set duration_s=26 --set event.0.at_s=1 --set event.0.vms=1200 --set event.0.over_s=24 \
    --set=event.{1,2}.{at_s=1,count=24,over_s=24} --set=event.3.{at_s=12,vms=400,over_s=4}
```

The relays still had their pacing, which every run turned off by a rate a hundred times as high. Times are p99 in ms; rules and routes have so few samples that theirs is the maximum.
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
| Start so, and move a core each second to the side that is fuller. | The table above. At 50,000 a second the hosts crept up to 27 cores, and left the relays, gateways and guests five. Agents reconnected 103,200 times. |
| **The same, but the hosts take no core that would leave the rest over 75% busy.** When both sides are full, the hosts give back what they have beyond the plan. | Kept. |

My wrong guess was that a side's use says what it needs. Once both are full it says only what each has. The two also differ:
a full host takes more packets at each wake-up, and so gets cheaper, while a starved relay makes more work.

## With the rule that was kept

Another EPYC, one run each. Only the first is the whole 70 s. "4 x 8" is four `--machines` on loopback, each under `taskset`
on eight cores, with `--skip-trial`.

| /s | scheduling | hosts' cores | effect | boot | move | rule | route | set-up | µs a connection | withheld | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 20,000 | `real-time` | 21 | 160 | 244 | 63 | 128 | 252 | 56 | 1,019 | 1.9 | passed; first try 99.93% |
| 35,000 | `real-time` | 19 | 106 | 117 | 89 | 115 | 90 | 90 | 689 | 0.4 | passed |
| 50,000 | `real-time` | 19 | 2,937 | 2,989 | 847 | 3,477 | 3,477 | 172 | 519 | 0.4 | failed: 6,745 `applied_late`, 1 `wrongly_allowed` |
| 50,000 | the same, under `perf` | 21 | 9,432 | 10,110 | 6,607 | never | 11,288 | 5,243 | 546 | 2.4 | failed: 400,125 and 4,268, and more; guests 1.2 s late |
| 15,000, 4 x 8 | `shared` | | 455 | 556 | 179 | 407 | 309 | 117 | 1,510 | 1.7 | passed |
| | `real-time` | 4 to 6 each | 82 | 94 | 50 | 86 | 84 | 54 | 1,240 | 1.0 | passed |

**The targets, 40 ms at 20,000 a second and 80 at 50,000, are missed.** The throw-away build met them in most runs, on an
earlier product and a gentler judge, with profile-guided optimisation and huge pages in most.

- **At 50,000 a second these machines are full.** The hosts use 18 to 20 cores, and the rest 9 to 11. In the better run packets
  kept up (first try 99.994%), but agents reconnected 14,874 times, and changes came over 3 s late. I did not find out why they
  left their relays. No host can run on a relay's core, but the guests and gateways do, at the same priority.
- **No function is worth removing.** In the agents' profile the largest entries are the kernel's waking and switching, with 15% of
  the machine's samples; then the packet loop's `pass` with 3.1%, and the reconnections' TLS handshakes with 1.7%.
- **The hypervisor decides much of the rest.** At 20,000 a second, the run that lost 0.1 cores gave 53 ms, and those that lost
  about 2 gave 79 and 160. A pinned host cannot leave a core that is withheld. In each of those runs, and in the profiled one,
  the hosts ended with 21 cores: withheld time was counted as room to spare. It is now charged to both sides. That change came after
  these runs, and is not measured.

Not measured either: a Xeon at full size, faults in real time, and separate machines. On those the default stays `shared` below
16 hosts a core.
