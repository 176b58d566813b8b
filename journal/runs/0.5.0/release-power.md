# Where the time goes: corvale-power (scale 1, seed 1, traffic.connections_per_s=25000, duration_s=75, event.0.at_s=3, event.1.at_s=33, event.1.dead_member_s=32)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 141 machines; started and loaded in 18.3 s, measured for 75 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 2 ms: 489,033 packets a second crossed between machines in 367,534 bundles. A packet waited 0.59 ms on average, and 5 bundles were lost.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 712 | 55; 7,382 | 54; 6,374 | 14; 84 | 4.0; 87.5 | 18,550 from 30 s | 64; 6,421* | 34; 6,432* | 47; 191 |
| boot | 133 | 62; 15,443 | 56; 13,331 | 14; 124 | 4.6; 124.2 | 15,475 from 0 s | 64; 6,421* | 73; 5,713* | 45; 166* |
| rule | 457 | 54; 7,494 | 54; 6,429 | 13; 77 | 4.1; 97.1 | 18,550 from 28 s | 68; 4,497* | 31; 6,432* | 48; 191 |
| route | 5 | 201; 5,345* | 201; 4,455* | 11; 64* | 19.1; 83.1 | 5,345 from 3 s | 49; 49* | - | 49; 201* |
| floating_ip | 17 | 41; 5,471* | 40; 4,563* | 14; 41* | 2.9; 134.0 | 5,471 from 3 s | 27; 5,471* | - | 27; 63* |
| group | 100 | 45; 1,244 | 45; 1,035 | 15; 102 | 3.0; 12.2 | 5,368 from 64 s | 64; 805* | 30; 847* | 44; 225* |
| edit on most hosts | 105 | 67; 4,497 | 67; 4,205 | 18; 97 | 3.7; 46.2 | 18,550 from 23 s | 67; 4,497* | - | 64; 216* |
| edit on fewer hosts | 457 | 49; 7,382 | 47; 6,374 | 13; 77 | 3.8; 95.7 | 7,559 from 1 s | - | 31; 6,432* | 38; 191 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 2.58 ms, and 2.65 within the control plane),
a sync of the store's disk (0.179 ms), a packet on a relay's link (3.89 µs) and a host's wake-up (31 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.7 | 4,201 | 133 |
| the API server has it | 4.4 | 4,331 | 132 |
| it is parsed | 4.5 | 4,331 | 132 |
| its transaction leaves | 4.9 | 4,332 | 132 |
| the store answers | 19 | 4,351 | 132 |
| the caller has its answer | 22 | 12,430 | 133 |
| relays have it: half | 21 | 4,353 | 132 |
| relays have it: the last | 24 | 4,476 | 132 |
| relays have sent it: half | 23 | 5,736 | 132 |
| relays have sent it: the last | 30 | 6,624 | 132 |
| its own host applies it | 26 | 4,214* | 75 |
| gateways apply it: half | 23 | 4,359 | 132 |
| gateways apply it: the last | 27 | 4,359 | 132 |
| probes between VMs: half | 40 | 14,933 | 133 |
| probes between VMs: the last | 54 | 15,443 | 133 |
| probes by a gateway: half | 49 | 14,945 | 133 |
| probes by a gateway: the last | 49 | 14,945 | 133 |
| the read that shows ACTIVE leaves | 38 | 13,991 | 133 |
| ACTIVE is read | 50 | 13,997 | 133 |
| **in effect** | 62 | 15,443 | 133 |
| the limit | 14 | 124 | 133 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 314 | 46.6 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 0.8 | 0.1 |
| the store: disk and round trips | 14 | 2.1 |
| sending to its host | 4.8 | 0.7 |
| probes | 315 | 46.7 |
| waiting for ACTIVE | 25 | 3.8 |

What came last: a probe between VMs in 64, ACTIVE in 44, a probe by a gateway in 25.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.9* | 17 |
| the API server has it | 2.8 | 7.8* | 17 |
| it is parsed | 3.1 | 3,278* | 17 |
| its transaction leaves | 3.4 | 3,283* | 17 |
| the store answers | 16 | 3,295* | 17 |
| the caller has its answer | 22 | 3,297* | 17 |
| relays have it: half | 18 | 3,296* | 17 |
| relays have it: the last | 26 | 3,299* | 17 |
| relays have sent it: half | 22 | 4,408* | 17 |
| relays have sent it: the last | 26 | 5,296* | 17 |
| gateways apply it: half | 21 | 3,299* | 17 |
| gateways apply it: the last | 25 | 3,301* | 17 |
| probes by a gateway: half | 32 | 4,791* | 17 |
| probes by a gateway: the last | 41 | 5,471* | 17 |
| **in effect** | 41 | 5,471* | 17 |
| the limit | 14 | 41* | 17 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.9 | 0.8 |
| computing in the API server | 260 | 52.8 |
| waiting in its queue, and deciding | 0.9 | 0.2 |
| the store: disk and round trips | 14 | 2.9 |
| sending to gateways | 6.7 | 1.4 |
| probes | 207 | 42.0 |

What came last: a probe by a gateway in 17.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.5 | 6.3 | 105 |
| the API server has it | 3.2 | 11 | 105 |
| it is parsed | 3.5 | 3,578 | 105 |
| its transaction leaves | 3.7 | 3,584 | 105 |
| the store answers | 16 | 3,596 | 105 |
| the caller has its answer | 19 | 3,598 | 105 |
| relays have it: half | 17 | 3,596 | 105 |
| relays have it: the last | 19 | 3,598 | 105 |
| relays have sent it: half | 24 | 3,605 | 105 |
| relays have sent it: the last | 33 | 3,614 | 105 |
| gateways apply it: half | 42 | 3,599 | 105 |
| gateways apply it: the last | 48 | 3,733 | 105 |
| each machine's first host: half | 19 | 3,599 | 105 |
| hosts apply it: half | 27 | 3,610 | 105 |
| hosts apply it: 90% | 36 | 3,625 | 105 |
| hosts apply it: the last | 61 | 3,787 | 105 |
| machines finish: half | 39 | 3,686 | 105 |
| machines finish: 90% | 42 | 3,737 | 105 |
| machines finish: the last | 61 | 3,787 | 105 |
| probes between VMs: half | 32 | 3,710 | 105 |
| probes between VMs: the last | 47 | 4,497 | 105 |
| **in effect** | 67 | 4,497 | 105 |
| the limit | 18 | 97 | 105 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.9 | 5.3 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.2 | 0.3 |
| the store: disk and round trips | 14 | 19.2 |
| sending to 90% of the hosts | 20 | 28.2 |
| the long tail | 34 | 46.8 |

What came last: the last host in 81, a probe between VMs in 24.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 4.4 | 457 |
| the API server has it | 3.5 | 26 | 457 |
| it is parsed | 3.8 | 4,436 | 457 |
| its transaction leaves | 4.0 | 4,456 | 457 |
| the store answers | 18 | 4,477 | 457 |
| the caller has its answer | 22 | 4,480 | 457 |
| relays have it: half | 20 | 4,478 | 457 |
| relays have it: the last | 24 | 4,511 | 457 |
| relays have sent it: half | 22 | 5,736 | 457 |
| relays have sent it: the last | 27 | 6,624 | 457 |
| gateways apply it: half | 54 | 4,481 | 457 |
| gateways apply it: the last | 60 | 4,515 | 457 |
| each machine's first host: half | 22 | 4,483 | 452 |
| hosts apply it: half | 22 | 4,484 | 452 |
| hosts apply it: 90% | 26 | 4,490 | 452 |
| hosts apply it: the last | 36 | 4,499 | 452 |
| machines finish: half | 23 | 4,486 | 452 |
| machines finish: 90% | 26 | 4,497 | 452 |
| machines finish: the last | 36 | 4,499 | 452 |
| probes between VMs: half | 28 | 5,444 | 457 |
| probes between VMs: the last | 40 | 7,382 | 457 |
| **in effect** | 49 | 7,382 | 457 |
| the limit | 13 | 77 | 457 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 6.6 | 1.4 |
| computing in the API server | 177 | 38.1 |
| waiting in its queue, and deciding | 0.9 | 0.2 |
| the store: disk and round trips | 15 | 3.3 |
| sending to 90% of the hosts | 7.5 | 1.6 |
| the long tail | 257 | 55.3 |

What came last: a probe between VMs in 323, the last host in 133, a cold probe in 1.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 21 | 4,378 | 850 |
| a write: outside the server | 5.3 | 33 | 850 |
| a write: receive | 0.1 | 4,356 | 850 |
| a write: queue | 0.3 | 39 | 850 |
| a write: store | 13 | 50 | 850 |
| a write: answer | 0.1 | 3.5 | 850 |
| a read | 9.6 | 49 | 133 |
| a read: outside the server | 4.3 | 18 | 133 |
| a read: receive | 0.1 | 0.1 | 133 |
| a read: store | 4.0 | 26 | 133 |
| a read: answer | 0.1 | 0.7 | 133 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 2.3 | 1,073 | 712 |
| the pause before the slowest probe | 2.8 | 1,082 | 712 |
| the pause before the read that shows ACTIVE | 0.0 | 1,522 | 133 |
| that, and the read before it | 8.6 | 1,560 | 133 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 3.3 | 3.2 | 3.5 | 10.3 | 4.9 | 0.0 | 74.7 |
| 16 with gateways | 1.0 | 1.2 | 3.0 | 9.4 | 3.0 | 0.0 | 82.4 |
| 111 with hosts | 2.4 | 1.7 | 3.6 | 5.3 | 4.5 | 0.0 | 82.5 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.544 | 47.8 | 82.4 | 1.14 |
| gateway | 2.71 | 54.3 | 108 | 7.87 |
| host | 35.6 | 41.5 | 88 | 56.7 |
| relay | 3.59 | 53.0 | 178 | 33.7 |
| store | 1.34 | 43.1 | 184 | 15 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| rule, ended by a probe between VMs: a fault of an agent | 8 | |
| boot, ended by a probe between VMs: a fault of an agent | 2 | |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 65: 39 hosts | 8.5; 75; 288 | 0 | 0; 5 | 5 of 12 | 1.5 | 3.64; 5.67 | 1.3 | 1.00 | 14 | 99.9205% | 2,545; 1,711; 2.17 |
| 60: 39 hosts | 2.3; 74; 183 | 0 | 0; 2 | 2 of 12 | 2.4 | 0.18; 1.43 | 1.1 | 1.00 | 0.8 | 99.9238% | 2,595; 2,083; 0.568 |
| 63: 39 hosts | 3.4; 73; 232 | 0 | 0; 3 | 3 of 12 | 2.4 | 1.97; 4.75 | 1.2 | 1.00 | 9.0 | 99.8803% | 2,535; 1,856; 1.32 |
| 72: 39 hosts | 3.0; 71; 181 | 0 | 1; 3 | 3 of 12 | 2.5 | 1.37; 4.75 | 1.2 | 1.00 | 6.0 | 99.8667% | 2,513; 1,964; 0.686 |
| 82: 39 hosts | 4.3; 71; 179 | 0 | 0; 0 | 0 of 12 | 3.3 | 2.20; 5.36 | 1.2 | 1.00 | 17 | 99.4427% | 2,535; 1,828; 1.12 |
| 76: 39 hosts | 2.5; 69; 145 | 0 | 0; 0 | 0 of 12 | 1.7 | 0.61; 1.73 | 1.1 | 1.00 | 1.5 | 99.9209% | 2,503; 1,975; 0.5 |
| 129: 40 hosts | 2.4; 66; 161 | 0 | 0; 0 | 0 of 12 | 2.9 | 0.46; 4.25 | 1.1 | 1.00 | 3.2 | 99.9165% | 2,641; 2,070; 0.7 |
| 54: 37 hosts | 2.3; 65; 151 | 0 | 1; 1 | 1 of 12 | 2.9 | 0.05; 0.26 | 1.0 | 1.00 | 0.6 | 99.9741% | 4,671; 3,682; 0.514 |
| 7: relay-1 | 2.4; 63; 164 | 0 | 0; 3 | 2 of 12 | 3.9 | 0.60; 3.87 | 1.5 | 1.00 | 0.0 | 100% | 8,045; 6,695; 0.207 |
| 119: 40 hosts | 2.3; 58; 138 | 0 | 0; 0 | 0 of 12 | 2.4 | 0.30; 2.11 | 1.1 | 1.00 | 1.4 | 99.9138% | 2,597; 2,051; 0.5 |
| 41: 34 hosts | 2.1; 56; 147 | 0 | 0; 0 | 0 of 12 | 2.0 | 0.11; 0.94 | 0.9 | 1.00 | 0.7 | 100% | 2,395; 1,937; 0.439 |
| 91: 39 hosts | 2.1; 54; 134 | 0 | 0; 0 | 0 of 12 | 2.5 | 0.11; 0.52 | 0.9 | 1.00 | 0.7 | 99.9725% | 2,527; 2,031; 0.402 |

Only the twelve worst machines are kept here.
