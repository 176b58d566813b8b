# Where the time goes: corvale-zones (scale 1, seed 1, traffic.connections_per_s=50000)

4,000 hosts, 18 gateways, 90,000 VMs, 6,000 networks, 141 machines; started and loaded in 24.8 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 2 ms: 854,536 packets a second crossed between machines in 650,648 bundles. A packet waited 0.373 ms on average, and 44 bundles were lost.

FAILED: 20841 wrongly_dropped, first try 98.3749% is below 99%, tenant 370's first try 90.336% is below 95%, 1% or more of the boot changes were refused or never took effect, 1% or more of the group changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 6,966 | 61; 4,456 | 58; 3,716 | 15; 44 | 4.1; 100.7 | never from 45 s | 53; 1,444 | 38; never | 63; 5,345 |
| boot | 2,995 | 72; 2,727 | 67; 2,642 | 15; 45 | 4.8; 60.2 | never from 44 s | 58; 1,357 | 44; never | 72; 2,727 |
| move | 1,001 | 33; 9,069 | 26; 7,575 | 8.3; 41 | 4.0; 221.9 | never from 44 s | 30; 1,611 | 32; never* | 33; 9,069 |
| rule | 1,989 | 67; 1,622 | 66; 1,548 | 15; 37 | 4.4; 43.4 | never from 44 s | 83; 1,294 | 26; 874 | 65; 1,735 |
| route | 7 | 58; 115* | 58; 115* | 16; 19* | 3.5; 6.1 | 115 from 32 s | 115; 115* | - | 58; 115* |
| floating_ip | 495 | 34; 2,959 | 29; 2,526 | 17; 69 | 2.0; 42.7 | never from 31 s | 31; 2,164 | 34; never* | 48; 3,025 |
| group | 479 | 62; never | 62; never | 15; 39 | 4.1; - | never from 44 s | 82; 1,356* | 24; never* | 59; never |
| edit on most hosts | 628 | 86; 1,514 | 85; 1,405 | 18; 40 | 4.8; 37.6 | 2,194 from 46 s | 82; 1,294 | - | 84; 1,519 |
| edit on fewer hosts | 1,847 | 57; never | 56; never | 15; 36 | 3.9; - | never from 44 s | - | 26; 874 | 56; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 2.92 ms, and 2.7 within the control plane),
a sync of the store's disk (0.151 ms), a packet on a relay's link (6.12 µs) and a host's wake-up (26.2 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 892 | 2,964 |
| the API server has it | 2.8 | 896 | 2,940 |
| it is parsed | 2.9 | 896 | 2,940 |
| its transaction leaves | 5.4 | 1,162 | 2,940 |
| the store answers | 14 | 1,556 | 2,940 |
| the caller has its answer | 17 | 1,559 | 2,940 |
| relays have it: half | 18 | 1,489 | 2,940 |
| relays have it: the last | 300 | 10,543 | 2,940 |
| relays have sent it: half | 21 | 1,503 | 2,940 |
| relays have sent it: the last | 317 | 11,040 | 2,940 |
| its own host applies it | 27 | 1,517 | 2,940 |
| gateways apply it: half | 20 | 1,493 | 2,940 |
| gateways apply it: the last | 33 | 1,535 | 2,940 |
| probes between VMs: half | 39 | 1,648 | 2,933 |
| probes between VMs: the last | 62 | 1,693 | 2,933 |
| probes by a gateway: half | 51 | 1,698 | 2,940 |
| probes by a gateway: the last | 51 | 1,698 | 2,940 |
| the read that shows ACTIVE leaves | 42 | 1,559 | 2,940 |
| ACTIVE is read | 54 | 1,852 | 2,940 |
| **in effect** | 72 | 2,727 | 2,995 |
| the limit | 15 | 45 | 2,995 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 26 | 21.5 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 10 | 8.2 |
| the store: disk and round trips | 35 | 28.5 |
| sending to its host | 8.7 | 7.1 |
| probes | 27 | 22.1 |
| waiting for ACTIVE | 16 | 12.7 |

What came last: ACTIVE in 1602, a probe between VMs in 772, a probe by a gateway in 566, a refusal in 55.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 16 | 1,611 | 1,001 |
| probes between VMs: half | 8.5 | 62 | 986 |
| probes between VMs: the last | 14 | 86 | 986 |
| probes by a gateway: half | 13 | 5,725 | 989 |
| probes by a gateway: the last | 14 | 6,303 | 989 |
| **in effect** | 33 | 9,069 | 1,001 |
| the limit | 8.3 | 41 | 1,001 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 12 | 11.2 |
| the other probes | 11 | 10.8 |
| waiting for an API call | 81 | 78.0 |

What came last: an API call in 476, a probe by a gateway in 259, a probe between VMs in 254, a refusal in 12.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1,175 | 495 |
| the API server has it | 2.2 | 1,170 | 488 |
| it is parsed | 2.3 | 1,170 | 488 |
| its transaction leaves | 5.1 | 1,198 | 488 |
| the store answers | 14 | 1,362 | 488 |
| the caller has its answer | 16 | 1,366 | 488 |
| relays have it: half | 18 | 1,358 | 488 |
| relays have it: the last | 380 | 10,167 | 488 |
| relays have sent it: half | 21 | 1,377 | 488 |
| relays have sent it: the last | 391 | 10,658 | 488 |
| gateways apply it: half | 20 | 1,361 | 488 |
| gateways apply it: the last | 35 | 1,387 | 488 |
| probes by a gateway: half | 25 | 1,371 | 488 |
| probes by a gateway: the last | 34 | 2,108 | 488 |
| **in effect** | 34 | 2,959 | 495 |
| the limit | 17 | 69 | 495 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 15 | 20.1 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 9.2 | 11.9 |
| the store: disk and round trips | 32 | 41.4 |
| sending to gateways | 10 | 13.4 |
| probes | 10 | 13.1 |

What came last: a probe by a gateway in 488, a refusal in 7.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.7 | 628 |
| the API server has it | 2.0 | 9.1 | 628 |
| it is parsed | 2.1 | 9.2 | 628 |
| its transaction leaves | 3.2 | 770 | 628 |
| the store answers | 12 | 1,669 | 628 |
| the caller has its answer | 14 | 1,675 | 628 |
| relays have it: half | 14 | 1,194 | 628 |
| relays have it: the last | 35 | 11,236 | 628 |
| relays have sent it: half | 20 | 1,215 | 628 |
| relays have sent it: the last | 53 | 11,741 | 628 |
| gateways apply it: half | 24 | 1,271 | 628 |
| gateways apply it: the last | 38 | 1,358 | 628 |
| each machine's first host: half | 17 | 1,198 | 628 |
| hosts apply it: half | 36 | 1,252 | 628 |
| hosts apply it: 90% | 53 | 1,344 | 628 |
| hosts apply it: the last | 83 | 1,405 | 628 |
| machines finish: half | 57 | 1,347 | 628 |
| machines finish: 90% | 62 | 1,369 | 628 |
| machines finish: the last | 83 | 1,405 | 628 |
| probes between VMs: half | 37 | 1,252 | 628 |
| probes between VMs: the last | 69 | 1,510 | 628 |
| **in effect** | 86 | 1,514 | 628 |
| the limit | 18 | 40 | 628 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.0 | 2.1 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 23 | 16.2 |
| the store: disk and round trips | 52 | 36.5 |
| sending to 90% of the hosts | 31 | 21.9 |
| the long tail | 33 | 23.2 |

What came last: the last host in 499, a probe between VMs in 129.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.8 | 1,847 |
| the API server has it | 2.0 | 11 | 1,817 |
| it is parsed | 2.0 | 11 | 1,817 |
| its transaction leaves | 3.0 | 539 | 1,817 |
| the store answers | 12 | 1,126 | 1,817 |
| the caller has its answer | 14 | 1,135 | 1,818 |
| relays have it: half | 14 | 844 | 1,818 |
| relays have it: the last | 61 | 11,480 | 1,818 |
| relays have sent it: half | 16 | 853 | 1,818 |
| relays have sent it: the last | 71 | 11,991 | 1,818 |
| gateways apply it: half | 21 | 898 | 1,818 |
| gateways apply it: the last | 34 | 963 | 1,818 |
| each machine's first host: half | 17 | 848 | 1,818 |
| hosts apply it: half | 20 | 857 | 1,818 |
| hosts apply it: 90% | 34 | 927 | 1,818 |
| hosts apply it: the last | 51 | 943 | 1,818 |
| machines finish: half | 24 | 896 | 1,818 |
| machines finish: 90% | 37 | 929 | 1,818 |
| machines finish: the last | 51 | 943 | 1,818 |
| probes between VMs: half | 25 | 884 | 1,818 |
| probes between VMs: the last | 48 | 957 | 1,818 |
| **in effect** | 57 | never | 1,847 |
| the limit | 15 | 36 | 1,847 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.4 | 3.0 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 2.5 | 3.0 |
| the store: disk and round trips | 43 | 52.7 |
| sending to 90% of the hosts | 16 | 19.1 |
| the long tail | 18 | 22.1 |

What came last: a probe between VMs in 1012, the last host in 806, a refusal in 29.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 15 | 1,134 | 22,386 |
| a write: outside the server | 3.4 | 16 | 22,386 |
| a write: receive | 0.1 | 0.2 | 22,386 |
| a write: queue | 0.9 | 463 | 22,386 |
| a write: store | 8.9 | 818 | 22,386 |
| a write: answer | 0.2 | 4.9 | 22,386 |
| a read | 8.9 | 432 | 2,941 |
| a read: outside the server | 3.2 | 17 | 2,941 |
| a read: receive | 0.0 | 0.1 | 2,941 |
| a read: store | 5.0 | 427 | 2,941 |
| a read: answer | 0.1 | 0.2 | 2,941 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 0.6 | 167 | 6,966 |
| the pause before the slowest probe | 4.0 | 251 | 6,863 |
| the pause before the read that shows ACTIVE | 0.0 | 23 | 2,941 |
| that, and the read before it | 5.3 | 46 | 2,941 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 18 with control | 4.4 | 2.6 | 4.2 | 9.5 | 6.0 | 0.2 | 73.2 |
| 18 with gateways | 1.5 | 1.5 | 4.1 | 13.1 | 5.2 | 0.0 | 74.7 |
| 105 with hosts | 2.9 | 2.3 | 5.8 | 8.9 | 7.3 | 0.0 | 72.8 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 1.57 | 31.3 | 128 | 19.3 |
| gateway | 4.08 | 51.1 | 136 | 11.5 |
| host | 42.6 | 45.5 | 68.1 | 47.5 |
| relay | 3.27 | 43.4 | 261 | 42.1 |
| store | 2.73 | 29.8 | 148 | 105 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a refusal: a fault of an agent | 31 | |
| rule, ended by a refusal: a fault in the control plane | 9 | |
| boot, ended by a refusal: waiting for the write, on sound machines | 6 | |
| move, ended by a refusal: a fault of an agent | 5 | |
| floating_ip, ended by a refusal: a fault in the control plane | 4 | |
| rule, ended by a refusal: waiting for the write, on sound machines | 4 | |
| boot, ended by a refusal: a fault in the control plane | 3 | |
| floating_ip, ended by a refusal: a fault of an agent | 2 | |
| group, ended by a refusal: a fault in the control plane | 2 | |
| group, ended by a refusal: waiting for the write, on sound machines | 2 | |
| floating_ip, ended by a refusal: waiting for the write, on sound machines | 1 | |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| wrongly_dropped | 20,841 | 20,484 | 0 | 0 | 20,484 | 0 | 0.0; 0.0 | |

- `wrongly_dropped` while bare packets passed, from 57.155 to 67.157 s: host-3127 on machine 19, a gateway, an outside server on machine 30
- `wrongly_dropped` while bare packets passed, from 57.171 to 67.172 s: host-463 on machine 19, a gateway, an outside server on machine 104
- `wrongly_dropped` while bare packets passed, from 57.177 to 67.178 s: host-3127 on machine 19, a gateway, an outside server on machine 43
- `wrongly_dropped` while bare packets passed, from 57.179 to 67.180 s: host-805 on machine 19, a gateway, an outside server on machine 43
- `wrongly_dropped` while bare packets passed, from 57.198 to 67.201 s: host-568 on machine 19, a gateway, an outside server on machine 19

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1: store-0 | 7.4; 49; 133 | 0 | 0; 0 | 0 of 12 | 3.2 | 2.34; 4.11 | 1.5 | 1.00 | 0.0 | 100% | 2,393; 1,630; 0.628 |
| 25: 1 gateways | 4.3; 47; 97 | 0 | 0; 0 | 0 of 12 | 1.9 | 1.70; 3.77 | 1.2 | 1.00 | 0.0 | 100% | 6,182; 3,686; 1.95 |
| 82: 41 hosts | 4.0; 45; 128 | 0 | 0; 0 | 0 of 12 | 2.8 | 2.06; 5.22 | 1.5 | 1.00 | 10 | 93.2296% | 3,707; 2,377; 1.31 |
| 81: 40 hosts | 5.5; 44; 81 | 0 | 0; 0 | 0 of 12 | 1.4 | 3.06; 5.45 | 1.4 | 1.00 | 13 | 99.7901% | 4,738; 3,378; 0.757 |
| 111: 40 hosts | 4.1; 44; 97 | 0 | 0; 0 | 0 of 12 | 1.8 | 2.89; 5.37 | 1.6 | 1.00 | 11 | 99.7665% | 4,549; 3,310; 0.62 |
| 69: 39 hosts | 8.6; 43; 109 | 0 | 0; 0 | 0 of 12 | 1.5 | 3.67; 5.27 | 1.5 | 1.00 | 14 | 99.8135% | 4,665; 3,188; 0.917 |
| 7: relay-0 | 2.3; 41; 82 | 0 | 0; 0 | 0 of 12 | 1.7 | 0.42; 3.21 | 1.7 | 1.00 | 0.0 | 100% | 15,611; 12,845; 0.154 |
| 125: 44 hosts | 4.0; 37; 131 | 0 | 0; 0 | 0 of 12 | 1.9 | 2.45; 5.01 | 2.1 | 1.00 | 9.0 | 99.7769% | 7,336; 5,280; 0.631 |
| 56: 39 hosts | 8.3; 29; 52 | 0 | 0; 0 | 0 of 12 | 2.4 | 3.01; 4.02 | 2.4 | 1.00 | 8.2 | 99.7556% | 5,480; 3,137; 0.987 |
| 87: 40 hosts | 2.6; 28; 71 | 0 | 0; 0 | 0 of 12 | 2.3 | 1.73; 4.87 | 1.3 | 1.00 | 9.0 | 99.8498% | 4,567; 3,444; 0.409 |
| 140: 44 hosts | 3.2; 24; 69 | 0 | 0; 0 | 0 of 12 | 1.6 | 1.92; 4.62 | 1.8 | 1.00 | 5.6 | 99.7897% | 5,668; 4,186; 0.427 |
| 55: 40 hosts | 3.5; 22; 69 | 0 | 0; 0 | 0 of 12 | 1.8 | 1.60; 3.87 | 1.6 | 1.00 | 3.8 | 94.7016% | 5,862; 4,169; 0.884 |

Only the twelve worst machines are kept here.
