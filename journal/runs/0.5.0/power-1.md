# Where the time goes: corvale-power (scale 1, seed 1, traffic.connections_per_s=25000, duration_s=75, event.0.at_s=3, event.1.at_s=33, event.1.dead_member_s=32)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 126 machines; started and loaded in 17 s, measured for 75 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 4 ms: 480,471 packets a second crossed between machines in 356,621 bundles. A packet waited 0.808 ms on average, and 30 bundles were lost.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 645 | 861; never | 820; never | 15; 32 | 55.8; - | never from 0 s | 985; never* | 150; never* | 32; 100 |
| boot | 127 | 2,902; never | 2,605; never | 17; 31 | 167.2; - | never from 0 s | 3,698; never* | 3,090; never* | 39; 59* |
| rule | 409 | 1,246; never | 1,039; never | 14; 32 | 86.0; - | never from 4 s | 861; 47,011* | 74; never* | 30; 100 |
| route | 5 | 5,208; never* | 4,341; never* | 15; 22* | 352.0; - | never from 6 s | 57; 57* | - | 57; 57* |
| floating_ip | 16 | 57; never* | 47; never* | 21; 31* | 2.7; - | never from 5 s | 35; 59* | - | 30; 35* |
| group | 88 | 55; 5,360* | 53; 4,499* | 14; 47* | 3.9; 113.7 | 5,360 from 12 s | 1,207; 5,265* | 32; 5,221* | 32; 95* |
| edit on most hosts | 88 | 61; never* | 60; never* | 16; 33* | 3.9; - | never from 23 s | 132; 47,011* | - | 45; 107* |
| edit on fewer hosts | 414 | 1,505; never | 1,256; never | 14; 34 | 106.3; - | never from 4 s | 3,069; 5,265* | 74; never* | 27; 60* |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 3.16 ms, and 3.85 within the control plane),
a sync of the store's disk (0.437 ms), a packet on a relay's link (1.43 µs) and a host's wake-up (31.4 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 4,264 | 127 |
| the API server has it | 2.4 | 4,422 | 126 |
| it is parsed | 2.5 | 4,422 | 126 |
| its transaction leaves | 3.2 | 4,422 | 126 |
| the store answers | 13 | 4,432 | 126 |
| the caller has its answer | 16 | 14,418 | 127 |
| relays have it: half | 19 | 4,447 | 126 |
| relays have it: the last | 41 | 4,900 | 126 |
| relays have sent it: half | 110 | 8,903 | 126 |
| relays have sent it: the last | 2,676 | 13,026 | 126 |
| its own host applies it | 21 | 4,556* | 36 |
| gateways apply it: half | 15 | 4,587 | 117 |
| gateways apply it: the last | 18 | 4,765 | 117 |
| probes between VMs: half | 672 | 23,123 | 127 |
| probes between VMs: the last | 2,618 | 24,925 | 127 |
| probes by a gateway: half | 169 | never | 127 |
| probes by a gateway: the last | 169 | never | 127 |
| the read that shows ACTIVE leaves | 156 | 17,040 | 127 |
| ACTIVE is read | 162 | 17,048 | 127 |
| **in effect** | 2,902 | never | 127 |
| the limit | 17 | 31 | 127 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 436 | 17.7 |
| computing in the API server | 0.4 | 0.0 |
| waiting in its queue, and deciding | 0.8 | 0.0 |
| the store: disk and round trips | 10 | 0.4 |
| sending to its host | 13 | 0.5 |
| probes | 1,974 | 80.4 |
| waiting for ACTIVE | 23 | 0.9 |

What came last: a probe between VMs in 74, a probe by a gateway in 33, ACTIVE in 20.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.4* | 16 |
| the API server has it | 2.3 | 9.3* | 16 |
| it is parsed | 2.5 | 2,872* | 16 |
| its transaction leaves | 3.0 | 2,878* | 16 |
| the store answers | 15 | 2,896* | 16 |
| the caller has its answer | 17 | 2,905* | 16 |
| relays have it: half | 15 | 2,902* | 16 |
| relays have it: the last | 28 | 3,068* | 16 |
| relays have sent it: half | 15 | 7,649* | 16 |
| relays have sent it: the last | 2,277 | 11,772* | 16 |
| gateways apply it: half | 15 | 2,457* | 14 |
| gateways apply it: the last | 16 | 2,597* | 14 |
| probes by a gateway: half | 36 | never* | 16 |
| probes by a gateway: the last | 57 | never* | 16 |
| **in effect** | 57 | never* | 16 |
| the limit | 21 | 31* | 16 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.5 | 0.6 |
| computing in the API server | 196 | 47.4 |
| waiting in its queue, and deciding | 1.1 | 0.3 |
| the store: disk and round trips | 11 | 2.6 |
| sending to gateways | 21 | 5.0 |
| probes | 182 | 44.1 |

What came last: a probe by a gateway in 16.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 33,797* | 88 |
| the API server has it | 2.5 | 43,994* | 88 |
| it is parsed | 2.6 | 43,994* | 88 |
| its transaction leaves | 3.1 | 43,996* | 88 |
| the store answers | 13 | 44,004* | 88 |
| the caller has its answer | 15 | 44,006* | 88 |
| relays have it: half | 13 | 44,013* | 88 |
| relays have it: the last | 20 | 44,455* | 88 |
| relays have sent it: half | 20 | 44,496* | 88 |
| relays have sent it: the last | 53 | 44,619* | 88 |
| gateways apply it: half | 29 | 44,186* | 88 |
| gateways apply it: the last | 42 | 44,293* | 88 |
| each machine's first host: half | 15 | 44,024* | 88 |
| hosts apply it: half | 23 | 44,123* | 88 |
| hosts apply it: 90% | 34 | 44,475* | 88 |
| hosts apply it: the last | 49 | 44,627* | 88 |
| machines finish: half | 37 | 44,600* | 88 |
| machines finish: 90% | 39 | 44,619* | 88 |
| machines finish: the last | 49 | 44,627* | 88 |
| probes between VMs: half | 30 | never* | 88 |
| probes between VMs: the last | 50 | never* | 88 |
| **in effect** | 61 | never* | 88 |
| the limit | 16 | 33* | 88 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.6 | 0.4 |
| computing in the API server | 242 | 41.3 |
| waiting in its queue, and deciding | 1.6 | 0.3 |
| the store: disk and round trips | 11 | 1.9 |
| sending to 90% of the hosts | 61 | 10.4 |
| the long tail | 268 | 45.7 |

What came last: the last host in 46, a probe between VMs in 42.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.6 | 414 |
| the API server has it | 2.2 | 24 | 414 |
| it is parsed | 2.4 | 4,280 | 414 |
| its transaction leaves | 2.8 | 4,280 | 414 |
| the store answers | 13 | 4,296 | 414 |
| the caller has its answer | 15 | 4,302 | 414 |
| relays have it: half | 16 | 4,301 | 414 |
| relays have it: the last | 29 | 4,635 | 414 |
| relays have sent it: half | 19 | 8,534 | 414 |
| relays have sent it: the last | 1,927 | 12,572 | 414 |
| gateways apply it: half | 18 | 4,414 | 386 |
| gateways apply it: the last | 21 | 4,553 | 386 |
| each machine's first host: half | 14 | 4,368 | 382 |
| hosts apply it: half | 15 | 4,440 | 382 |
| hosts apply it: 90% | 16 | 4,682 | 382 |
| hosts apply it: the last | 18 | 4,763 | 382 |
| machines finish: half | 15 | 4,510 | 382 |
| machines finish: 90% | 16 | 4,682 | 382 |
| machines finish: the last | 18 | 4,763 | 382 |
| probes between VMs: half | 68 | never | 414 |
| probes between VMs: the last | 1,505 | never | 414 |
| **in effect** | 1,505 | never | 414 |
| the limit | 14 | 34 | 414 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.0 | 0.3 |
| computing in the API server | 250 | 21.5 |
| waiting in its queue, and deciding | 1.0 | 0.1 |
| the store: disk and round trips | 10 | 0.9 |
| sending to 90% of the hosts | 30 | 2.6 |
| the long tail | 865 | 74.6 |

What came last: a probe between VMs in 372, the last host in 42.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 15 | 4,339 | 800 |
| a write: outside the server | 3.9 | 54 | 800 |
| a write: receive | 0.1 | 4,310 | 800 |
| a write: queue | 0.5 | 29 | 800 |
| a write: store | 9.9 | 24 | 800 |
| a write: answer | 0.2 | 2.1 | 800 |
| a read | 7.8 | 24 | 127 |
| a read: outside the server | 3.3 | 19 | 127 |
| a read: receive | 0.1 | 0.2 | 127 |
| a read: store | 3.9 | 10 | 127 |
| a read: answer | 0.2 | 0.3 | 127 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 3.0 | 1,667 | 645 |
| the pause before the slowest probe | 3.8 | 1,667 | 645 |
| the pause before the read that shows ACTIVE | 0.1 | 1,876 | 127 |
| that, and the read before it | 11 | 1,896 | 127 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 5.4 | 4.0 | 3.6 | 11.9 | 2.2 | 0.1 | 72.8 |
| 16 with gateways | 1.6 | 1.2 | 3.5 | 10.3 | 2.2 | 0.0 | 81.2 |
| 96 with hosts | 5.2 | 2.4 | 4.4 | 5.8 | 1.6 | 0.0 | 80.5 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.772 | 49.5 | 174 | 2.75 |
| gateway | 3.16 | 43.2 | 153 | 20.9 |
| host | 53.3 | 31.4 | 133 | 73.2 |
| relay | 4.3 | 43.9 | 159 | 158 |
| store | 1.69 | 37.1 | 217 | 11.6 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| rule, ended by a probe between VMs: a fault of an agent | 7 | |
| boot, ended by a probe by a gateway: a fault of an agent | 3 | |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 6: relay-0 | 3.9; 399; 630 | 0 | 0; 176 | 9 of 9 | 2.1 | 0.16; 0.56 | 1.7 | 1.00 | 0.0 | 100% | 9,310; 6,608; 1.22 |
| 13: relay-7 | 3.3; 266; 393 | 0 | 3; 158 | 9 of 9 | 2.6 | 0.18; 0.55 | 1.6 | 1.00 | 0.0 | 100% | 8,999; 6,510; 0.847 |
| 8: relay-2 | 4.6; 238; 496 | 0 | 2; 139 | 9 of 9 | 3.0 | 0.25; 0.60 | 1.7 | 1.00 | 0.0 | 100% | 9,950; 6,727; 1.11 |
| 11: relay-5 | 5.8; 215; 562 | 0 | 5; 105 | 9 of 9 | 3.0 | 0.25; 0.59 | 1.8 | 1.00 | 0.0 | 100% | 9,684; 6,382; 1.43 |
| 12: relay-6 | 2.7; 133; 443 | 0 | 18; 6 | 3 of 9 | 1.7 | 0.12; 0.53 | 1.7 | 1.00 | 0.0 | 100% | 13,585; 10,299; 0.836 |
| 7: relay-1 | 2.6; 98; 192 | 0 | 24; 12 | 4 of 9 | 3.4 | 0.13; 0.55 | 1.5 | 1.00 | 0.0 | 100% | 9,491; 7,180; 0.683 |
| 10: relay-4 | 2.5; 84; 374 | 0 | 9; 10 | 6 of 9 | 3.1 | 0.12; 0.50 | 1.6 | 1.00 | 0.0 | 100% | 10,524; 8,091; 0.663 |
| 9: relay-3 | 2.7; 81; 243 | 0 | 11; 23 | 8 of 9 | 1.1 | 0.11; 0.52 | 1.6 | 1.00 | 0.0 | 100% | 9,549; 7,178; 0.699 |
| 5: api-1 | 2.9; 46; 165 | 0 | 12; 0 | 1 of 9 | 3.7 | 0.02; 0.11 | 0.8 | 1.00 | 0.0 | 100% | 1,023; 728; 0.041 |
| 43: 44 hosts | 6.1; 45; 112 | 0 | 15; 1 | 1 of 9 | 4.8 | 1.95; 4.72 | 2.1 | 1.00 | 11 | 99.8938% | 4,996; 3,206; 1.62 |
| 4: api-0 | 3.0; 34; 126 | 0 | 0; 0 | 0 of 9 | 2.9 | 0.03; 0.43 | 0.7 | 1.00 | 0.0 | 100% | 1,064; 771; 0.039 |
| 106: 48 hosts | 3.3; 33; 87 | 0 | 0; 0 | 0 of 9 | 1.0 | 1.10; 3.68 | 1.7 | 1.00 | 9.2 | 99.9129% | 4,858; 3,478; 0.996 |

Only the twelve worst machines are kept here.
