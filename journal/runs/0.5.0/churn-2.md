# Where the time goes: corvale-churn (scale 1, seed 2102, seed=2102, traffic.connections_per_s=25000, duration_s=42)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 92 machines; started and loaded in 31.8 s, measured for 42 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

FAILED: 22 broken_connections, 775 wrongly_dropped, first try 98.0241% is below 99%, tenant 2741's first try 66.6666% is below 95%, standing connections' first try 98.6649% is below 99%, 1% or more of the group changes were refused or never took effect, 1% or more of the rule changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,458 | 275; 4,519 | 271; 4,211 | 27; 221 | 10.1; 20.5 | 7,938 from 31 s | 1,067; 4,785 | 64; 210* | 275; 4,519 |
| boot | 3,906 | 311; 4,595 | 299; 4,214 | 27; 232 | 11.6; 19.8 | never from 32 s | 1,208; 5,271 | 64; 210* | 311; 4,595 |
| move | 168 | 66; 524 | 64; 497 | 22; 146 | 3.0; 3.6 | 660 from 31 s | 81; 660* | - | 66; 524 |
| rule | 175 | 356; 2,110 | 356; 2,028 | 56; 190 | 6.4; 11.1 | never from 29 s | 778; never* | - | 356; 2,110 |
| route | 24 | 447; 2,552* | 447; 2,552* | 57; 237* | 7.8; 10.8 | 2,552 from 4 s | 447; 2,552* | - | 447; 2,552* |
| floating_ip | 20 | 119; 4,410* | 117; 3,676* | 38; 77* | 3.1; 57.0 | 4,410 from 26 s | 106; 4,410* | - | 119; 4,410* |
| group | 165 | 347; 2,583 | 347; 2,571 | 59; 185 | 5.9; 14.0 | never from 17 s | 770; never* | - | 347; 2,583 |
| edit on most hosts | 285 | 395; 2,403 | 395; 2,403 | 58; 197 | 6.8; 12.2 | 2,649 from 4 s | 770; 2,552 | - | 395; 2,403 |
| edit on fewer hosts | 79 | 214; never* | 214; never* | 54; 177* | 4.0; - | never from 17 s | never; never* | - | 214; never* |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 2.81 ms, and 7.37 within the control plane),
a sync of the store's disk (0.149 ms), a packet on a relay's link (2.93 µs) and a host's wake-up (32 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 1.5 | 1,993 | 3,817 |
| the API server has it | 36 | 2,594 | 3,718 |
| it is parsed | 37 | 2,594 | 3,718 |
| its transaction leaves | 73 | 3,004 | 3,718 |
| the store answers | 104 | 3,063 | 3,718 |
| the caller has its answer | 133 | 3,753 | 3,718 |
| relays have it: half | 104 | 3,722 | 3,718 |
| relays have it: the last | 115 | 3,725 | 3,718 |
| relays have sent it: half | 113 | 3,727 | 3,718 |
| relays have sent it: the last | 183 | 3,827 | 3,718 |
| its own host applies it | 120 | 3,731 | 3,716 |
| gateways apply it: half | 114 | 3,729 | 3,718 |
| gateways apply it: the last | 142 | 3,738 | 3,718 |
| probes between VMs: half | 164 | 4,088 | 3,718 |
| probes between VMs: the last | 253 | 4,291 | 3,718 |
| probes by a gateway: half | 193 | 4,403 | 3,717 |
| probes by a gateway: the last | 193 | 4,403 | 3,717 |
| the read that shows ACTIVE leaves | 156 | 3,808 | 3,718 |
| ACTIVE is read | 215 | 3,920 | 3,718 |
| **in effect** | 311 | 4,595 | 3,906 |
| the limit | 27 | 232 | 3,906 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 84 | 23.8 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 58 | 16.4 |
| the store: disk and round trips | 24 | 6.8 |
| sending to its host | 58 | 16.4 |
| probes | 113 | 32.1 |
| waiting for ACTIVE | 15 | 4.3 |

What came last: ACTIVE in 2007, a probe between VMs in 1091, a probe by a gateway in 620, a refusal in 188.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 55 | 277 | 168 |
| probes between VMs: half | 7.0 | 83 | 168 |
| probes between VMs: the last | 15 | 524 | 168 |
| probes by a gateway: half | 13 | 155 | 168 |
| probes by a gateway: the last | 14 | 155 | 168 |
| **in effect** | 66 | 524 | 168 |
| the limit | 22 | 146 | 168 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 13 | 18.5 |
| the other probes | 21 | 30.3 |
| waiting for an API call | 35 | 51.2 |

What came last: an API call in 130, a probe between VMs in 27, a probe by a gateway in 11.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 8.3* | 20 |
| the API server has it | 6.6 | 727* | 20 |
| it is parsed | 6.6 | 727* | 20 |
| its transaction leaves | 18 | 1,131* | 20 |
| the store answers | 39 | 1,164* | 20 |
| the caller has its answer | 47 | 1,971* | 20 |
| relays have it: half | 36 | 1,869* | 20 |
| relays have it: the last | 40 | 1,878* | 20 |
| relays have sent it: half | 42 | 1,875* | 20 |
| relays have sent it: the last | 57 | 1,904* | 20 |
| gateways apply it: half | 41 | 1,875* | 20 |
| gateways apply it: the last | 57 | 1,887* | 20 |
| probes by a gateway: half | 52 | 2,141* | 20 |
| probes by a gateway: the last | 119 | 4,410* | 20 |
| **in effect** | 119 | 4,410* | 20 |
| the limit | 38 | 77* | 20 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 9.6 | 9.5 |
| computing in the API server | 0.0 | 0.0 |
| waiting in its queue, and deciding | 12 | 11.4 |
| the store: disk and round trips | 17 | 17.0 |
| sending to gateways | 19 | 19.0 |
| probes | 44 | 43.0 |

What came last: a probe by a gateway in 20.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.7 | 37 | 285 |
| the API server has it | 6.2 | 770 | 285 |
| it is parsed | 6.2 | 770 | 285 |
| its transaction leaves | 20 | 1,083 | 285 |
| the store answers | 39 | 1,116 | 285 |
| the caller has its answer | 48 | 1,898 | 285 |
| relays have it: half | 37 | 1,788 | 285 |
| relays have it: the last | 46 | 1,797 | 285 |
| relays have sent it: half | 43 | 1,795 | 285 |
| relays have sent it: the last | 65 | 1,805 | 285 |
| gateways apply it: half | 42 | 1,797 | 285 |
| gateways apply it: the last | 64 | 1,810 | 285 |
| each machine's first host: half | 40 | 1,790 | 285 |
| hosts apply it: half | 67 | 1,822 | 285 |
| hosts apply it: 90% | 91 | 1,846 | 285 |
| hosts apply it: the last | 379 | 2,403 | 285 |
| machines finish: half | 98 | 1,864 | 285 |
| machines finish: 90% | 108 | 1,875 | 285 |
| machines finish: the last | 379 | 2,403 | 285 |
| probes between VMs: half | 63 | 1,953 | 285 |
| probes between VMs: the last | 97 | 2,140 | 285 |
| **in effect** | 395 | 2,403 | 285 |
| the limit | 58 | 197 | 285 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 30 | 6.2 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 40 | 8.1 |
| the store: disk and round trips | 23 | 4.8 |
| sending to 90% of the hosts | 74 | 15.1 |
| the long tail | 322 | 65.8 |

What came last: the last host in 259, a probe between VMs in 25, a cold probe in 1.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 3.4* | 79 |
| the API server has it | 5.1 | 17* | 72 |
| it is parsed | 5.2 | 18* | 72 |
| its transaction leaves | 8.2 | 37* | 72 |
| the store answers | 24 | 106* | 72 |
| the caller has its answer | 31 | 109* | 72 |
| relays have it: half | 26 | 102* | 72 |
| relays have it: the last | 33 | 113* | 72 |
| relays have sent it: half | 29 | 106* | 72 |
| relays have sent it: the last | 43 | 368* | 72 |
| gateways apply it: half | 31 | 321* | 72 |
| gateways apply it: the last | 46 | 726* | 72 |
| each machine's first host: half | 31 | 107* | 72 |
| hosts apply it: half | 49 | 122* | 72 |
| hosts apply it: 90% | 73 | 145* | 72 |
| hosts apply it: the last | 208 | 1,818* | 72 |
| machines finish: half | 75 | 150* | 72 |
| machines finish: 90% | 84 | 256* | 72 |
| machines finish: the last | 208 | 1,818* | 72 |
| probes between VMs: half | 45 | 122* | 72 |
| probes between VMs: the last | 72 | 1,055* | 72 |
| **in effect** | 214 | never* | 79 |
| the limit | 54 | 177* | 79 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 5.9 | 2.0 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 3.7 | 1.3 |
| the store: disk and round trips | 17 | 6.1 |
| sending to 90% of the hosts | 50 | 17.3 |
| the long tail | 210 | 73.3 |

What came last: the last host in 64, a probe between VMs in 8, a refusal in 7.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 58 | 2,271 | 101,739 |
| a write: outside the server | 14 | 1,800 | 101,739 |
| a write: receive | 0.0 | 0.8 | 101,739 |
| a write: queue | 14 | 510 | 101,739 |
| a write: store | 20 | 144 | 101,739 |
| a write: answer | 1.8 | 98 | 101,739 |
| a read | 31 | 205 | 3,720 |
| a read: outside the server | 11 | 135 | 3,720 |
| a read: receive | 0.0 | 0.7 | 3,720 |
| a read: store | 19 | 137 | 3,720 |
| a read: answer | 0.1 | 0.9 | 3,720 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 2.3 | 400 | 4,458 |
| the pause before the slowest probe | 3.5 | 442 | 4,263 |
| the pause before the read that shows ACTIVE | 0.0 | 133 | 3,720 |
| that, and the read before it | 0.0 | 194 | 3,720 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 16.3 | 7.0 | 2.2 | 24.2 | 6.7 | 0.7 | 42.9 |
| 16 with gateways | 1.9 | 1.8 | 0.2 | 11.9 | 10.0 | 0.0 | 74.2 |
| 62 with hosts | 11.1 | 5.3 | 2.6 | 11.6 | 9.5 | 0.0 | 60.1 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 3.6 | 25.0 | 171 | 193 |
| gateway | 4.82 | 48.8 | 164 | 10.8 |
| host | 80.5 | 32.3 | 153 | 150 |
| relay | 5.32 | 33.4 | 491 | 87.9 |
| store | 3.97 | 30.2 | 115 | 83.7 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a refusal: waiting for the write, on sound machines | 43 | |
| group, ended by a refusal: waiting for the write, on sound machines | 1 | |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 22 | 22 | 22 | 0 | 0 | 0 | 755; 755 | 59 (22) |
| wrongly_dropped | 775 | 775 | 775 | 0 | 0 | 0 | 368; 970 | 59 (775) |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 59: 68 hosts | 49; 359; 970 | 0 | 97; 460 | 9 of 9 | 3.2 | 4.32; 5.76 | 1.9 | 1.00 | 102 | 63.2633% |
| 19: 51 hosts | 2.4; 179; 267 | 1 | 15; 44 | 9 of 9 | 1.2 | 1.25; 4.99 | 2.2 | 1.00 | 21 | 94.589% |
| 39: 67 hosts | 25; 123; 346 | 0 | 1; 23 | 6 of 9 | 2.1 | 4.45; 5.16 | 1.9 | 1.00 | 36 | 97.5618% |
| 48: 1 gateways | 3.7; 46; 178 | 0 | 0; 0 | 0 of 9 | 1.2 | 2.21; 4.25 | 1.3 | 1.00 | 0.0 | 100% |
| 24: 62 hosts | 2.8; 44; 197 | 0 | 67; 11 | 2 of 9 | 1.2 | 1.39; 4.49 | 2.8 | 1.00 | 5.9 | 98.2488% |
| 76: 68 hosts | 3.5; 43; 82 | 0 | 4; 3 | 1 of 9 | 2.0 | 2.08; 4.27 | 2.4 | 1.00 | 7.3 | 99.2079% |
| 0: | 4.7; 39; 74 | 0 | 0; 0 | 0 of 9 | 0.0 | 0.95; 1.79 | 1.8 | 1.00 | 0.0 | 100% |
| 77: 1 gateways | 8.2; 38; 97 | 1 | 0; 0 | 1 of 9 | 1.8 | 3.54; 4.15 | 1.2 | 1.00 | 0.0 | 100% |
| 34: 66 hosts | 2.3; 34; 67 | 0 | 0; 0 | 0 of 9 | 3.0 | 1.17; 3.55 | 2.4 | 1.00 | 5.0 | 99.0492% |
| 12: relay-6 | 5.6; 31; 156 | 0 | 3; 0 | 1 of 9 | 1.7 | 0.32; 0.91 | 1.8 | 1.00 | 0.0 | 100% |
| 65: 68 hosts | 2.5; 30; 64 | 0 | 10; 0 | 1 of 9 | 1.1 | 1.43; 4.16 | 2.6 | 1.00 | 5.9 | 98.9785% |
| 7: relay-1 | 5.7; 30; 83 | 1 | 1; 4 | 1 of 9 | 1.2 | 0.04; 0.19 | 2.1 | 1.00 | 0.0 | 100% |

Only the twelve worst machines are kept here.
