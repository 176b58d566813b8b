# Where the time goes: corvale-zones (scale 1, seed 1, traffic.connections_per_s=50000)

4,000 hosts, 18 gateways, 90,000 VMs, 6,000 networks, 126 machines; started and loaded in 22.3 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 4 ms: 857,846 packets a second crossed between machines in 604,882 bundles. A packet waited 0.748 ms on average, and 8 bundles were lost.

FAILED: 4 broken_connections, 99 wrongly_dropped, first try 98.8983% is below 99%, tenant 1945's first try 93.4217% is below 95%, standing connections' first try 97.8798% is below 99%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 6,962 | 44; 406 | 38; 397 | 16; 46 | 2.7; 8.8 | 842 from 1 s | 44; 182 | 31; 419 | 44; 297 |
| boot | 2,989 | 46; 318 | 40; 317 | 16; 45 | 2.8; 7.1 | 826 from 20 s | 45; 133 | 42; 419 | 46; 318 |
| move | 999 | 21; 583 | 19; 556 | 10; 41 | 2.1; 14.1 | 998 from 8 s | 21; 219 | 21; 961* | 21; 583 |
| rule | 1,994 | 51; 568 | 50; 568 | 16; 52 | 3.2; 10.9 | 842 from 43 s | 78; 680 | 23; 87 | 49; 223 |
| route | 7 | 51; 77* | 51; 77* | 17; 23* | 3.1; 3.3 | 77 from 30 s | 50; 77* | - | 51; 77* |
| floating_ip | 493 | 35; 156 | 29; 150 | 20; 36 | 1.8; 4.3 | 842 from 15 s | 35; 85 | 31; 140* | 39; 188 |
| group | 480 | 47; 524 | 47; 524 | 16; 56 | 3.0; 9.4 | 907 from 43 s | 78; 324* | 23; 128* | 45; 166 |
| edit on most hosts | 633 | 78; 781 | 78; 781 | 19; 56 | 4.2; 14.0 | 1,099 from 43 s | 78; 639 | - | 75; 227 |
| edit on fewer hosts | 1,848 | 40; 443 | 40; 443 | 15; 50 | 2.7; 8.9 | 864 from 1 s | - | 23; 105 | 39; 220 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 3.31 ms, and 3.23 within the control plane),
a sync of the store's disk (0.504 ms), a packet on a relay's link (2.19 µs) and a host's wake-up (23 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 38 | 2,989 |
| the API server has it | 2.7 | 46 | 2,989 |
| it is parsed | 2.8 | 46 | 2,989 |
| its transaction leaves | 5.0 | 80 | 2,989 |
| the store answers | 15 | 181 | 2,989 |
| the caller has its answer | 18 | 182 | 2,989 |
| relays have it: half | 15 | 177 | 2,989 |
| relays have it: the last | 27 | 10,914 | 2,989 |
| relays have sent it: half | 17 | 257 | 2,989 |
| relays have sent it: the last | 37 | 10,996 | 2,989 |
| its own host applies it | 19 | 189 | 2,989 |
| gateways apply it: half | 17 | 179 | 2,989 |
| gateways apply it: the last | 24 | 466 | 2,989 |
| probes between VMs: half | 31 | 223 | 2,982 |
| probes between VMs: the last | 39 | 239 | 2,982 |
| probes by a gateway: half | 41 | 269 | 2,989 |
| probes by a gateway: the last | 41 | 269 | 2,989 |
| the read that shows ACTIVE leaves | 31 | 215 | 2,989 |
| ACTIVE is read | 41 | 307 | 2,989 |
| **in effect** | 46 | 318 | 2,989 |
| the limit | 16 | 45 | 2,989 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.1 | 6.3 |
| computing in the API server | 0.1 | 0.3 |
| waiting in its queue, and deciding | 2.0 | 4.1 |
| the store: disk and round trips | 9.5 | 19.6 |
| sending to its host | 6.4 | 13.2 |
| probes | 24 | 50.4 |
| waiting for ACTIVE | 3.0 | 6.1 |

What came last: ACTIVE in 1205, a probe by a gateway in 1015, a probe between VMs in 769.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 18 | 530 | 999 |
| probes between VMs: half | 11 | 46 | 996 |
| probes between VMs: the last | 16 | 77 | 996 |
| probes by a gateway: half | 16 | 64 | 999 |
| probes by a gateway: the last | 17 | 76 | 999 |
| **in effect** | 21 | 583 | 999 |
| the limit | 10 | 41 | 999 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 12 | 48.2 |
| the other probes | 9.1 | 35.6 |
| waiting for an API call | 4.1 | 16.2 |

What came last: an API call in 451, a probe by a gateway in 276, a probe between VMs in 272.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.5 | 493 |
| the API server has it | 2.7 | 9.5 | 493 |
| it is parsed | 2.8 | 9.5 | 493 |
| its transaction leaves | 5.3 | 48 | 493 |
| the store answers | 15 | 118 | 493 |
| the caller has its answer | 18 | 123 | 493 |
| relays have it: half | 16 | 120 | 493 |
| relays have it: the last | 29 | 10,538 | 493 |
| relays have sent it: half | 18 | 121 | 493 |
| relays have sent it: the last | 50 | 10,615 | 493 |
| gateways apply it: half | 18 | 123 | 493 |
| gateways apply it: the last | 25 | 132 | 493 |
| probes by a gateway: half | 26 | 138 | 493 |
| probes by a gateway: the last | 35 | 156 | 493 |
| **in effect** | 35 | 156 | 493 |
| the limit | 20 | 36 | 493 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.0 | 9.0 |
| computing in the API server | 0.1 | 0.4 |
| waiting in its queue, and deciding | 2.1 | 6.5 |
| the store: disk and round trips | 9.7 | 29.3 |
| sending to gateways | 8.8 | 26.6 |
| probes | 9.3 | 28.3 |

What came last: a probe by a gateway in 493.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.1 | 633 |
| the API server has it | 3.2 | 11 | 633 |
| it is parsed | 3.3 | 12 | 633 |
| its transaction leaves | 4.1 | 196 | 633 |
| the store answers | 13 | 313 | 633 |
| the caller has its answer | 16 | 317 | 633 |
| relays have it: half | 13 | 301 | 633 |
| relays have it: the last | 22 | 11,602 | 633 |
| relays have sent it: half | 18 | 531 | 633 |
| relays have sent it: the last | 41 | 11,698 | 633 |
| gateways apply it: half | 19 | 315 | 633 |
| gateways apply it: the last | 29 | 825 | 633 |
| each machine's first host: half | 15 | 304 | 633 |
| hosts apply it: half | 28 | 318 | 633 |
| hosts apply it: 90% | 51 | 372 | 633 |
| hosts apply it: the last | 78 | 781 | 633 |
| machines finish: half | 50 | 400 | 633 |
| machines finish: 90% | 61 | 456 | 633 |
| machines finish: the last | 78 | 781 | 633 |
| probes between VMs: half | 31 | 325 | 633 |
| probes between VMs: the last | 55 | 402 | 633 |
| **in effect** | 78 | 781 | 633 |
| the limit | 19 | 56 | 633 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.4 | 4.4 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 1.1 | 1.4 |
| the store: disk and round trips | 9.7 | 12.4 |
| sending to 90% of the hosts | 33 | 42.4 |
| the long tail | 31 | 39.2 |

What came last: the last host in 588, a probe between VMs in 45.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.2 | 1,848 |
| the API server has it | 2.8 | 11 | 1,847 |
| it is parsed | 2.9 | 11 | 1,847 |
| its transaction leaves | 3.6 | 59 | 1,847 |
| the store answers | 12 | 201 | 1,847 |
| the caller has its answer | 15 | 210 | 1,848 |
| relays have it: half | 13 | 202 | 1,848 |
| relays have it: the last | 23 | 11,939 | 1,848 |
| relays have sent it: half | 15 | 621 | 1,848 |
| relays have sent it: the last | 32 | 12,037 | 1,848 |
| gateways apply it: half | 18 | 208 | 1,848 |
| gateways apply it: the last | 27 | 758 | 1,848 |
| each machine's first host: half | 15 | 209 | 1,848 |
| hosts apply it: half | 17 | 212 | 1,848 |
| hosts apply it: 90% | 25 | 284 | 1,848 |
| hosts apply it: the last | 36 | 443 | 1,848 |
| machines finish: half | 18 | 226 | 1,848 |
| machines finish: 90% | 26 | 308 | 1,848 |
| machines finish: the last | 36 | 443 | 1,848 |
| probes between VMs: half | 21 | 219 | 1,848 |
| probes between VMs: the last | 32 | 260 | 1,848 |
| **in effect** | 40 | 443 | 1,848 |
| the limit | 15 | 50 | 1,848 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.1 | 7.2 |
| computing in the API server | 0.2 | 0.4 |
| waiting in its queue, and deciding | 0.9 | 2.0 |
| the store: disk and round trips | 10 | 23.6 |
| sending to 90% of the hosts | 15 | 34.2 |
| the long tail | 14 | 32.6 |

What came last: the last host in 942, a probe between VMs in 906.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 17 | 149 | 22,556 |
| a write: outside the server | 4.7 | 17 | 22,556 |
| a write: receive | 0.1 | 0.7 | 22,556 |
| a write: queue | 0.8 | 35 | 22,556 |
| a write: store | 9.1 | 99 | 22,556 |
| a write: answer | 0.2 | 3.6 | 22,556 |
| a read | 9.2 | 117 | 2,990 |
| a read: outside the server | 3.9 | 17 | 2,990 |
| a read: receive | 0.1 | 0.6 | 2,990 |
| a read: store | 4.3 | 102 | 2,990 |
| a read: answer | 0.2 | 0.9 | 2,990 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 2.5 | 23 | 6,962 |
| the pause before the slowest probe | 3.8 | 19 | 6,962 |
| the pause before the read that shows ACTIVE | 0.0 | 0.1 | 2,990 |
| that, and the read before it | 8.2 | 33 | 2,990 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 15 with control | 8.5 | 4.1 | 5.5 | 13.7 | 1.4 | 0.8 | 66.0 |
| 18 with gateways | 2.8 | 1.7 | 4.5 | 13.5 | 2.3 | 0.0 | 75.2 |
| 93 with hosts | 7.2 | 3.0 | 6.8 | 9.9 | 3.7 | 0.0 | 69.5 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 2.62 | 25.4 | 179 | 69 |
| gateway | 5.7 | 37.5 | 204 | 22.9 |
| host | 69.3 | 29.4 | 109 | 58.8 |
| relay | 3.44 | 41.8 | 161 | 85.5 |
| store | 3.28 | 26.0 | 117 | 11.9 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by ACTIVE: a fault of an agent | 22 | |
| rule, ended by the last host: a fault of an agent | 16 | |
| move, ended by an API call: a fault of an agent | 10 | |
| rule, ended by a probe between VMs: a fault in the control plane | 7 | |
| boot, ended by a probe by a gateway: a fault of an agent | 4 | |
| group, ended by the last host: a fault of an agent | 4 | |
| move, ended by a probe by a gateway: waiting for others, on sound machines | 2 | |
| boot, ended by a probe between VMs: a fault of an agent | 1 | |
| floating_ip, ended by a probe by a gateway: a fault of an agent | 1 | |
| floating_ip, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |
| group, ended by the last host: a fault in the control plane | 1 | |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 4 | 4 | 0 | 0 | 4 | 0 | 0.0; 0.0 | |
| wrongly_dropped | 99 | 99 | 0 | 0 | 99 | 0 | 0.0; 0.0 | |

- `broken_connections` while bare packets passed, from 62.883 to 65.891 s: host-1595 on machine 92, a gateway, an outside server on machine 48
- `broken_connections` while bare packets passed, from 62.885 to 65.896 s: host-1142 on machine 62, a gateway, an outside server on machine 78
- `broken_connections` while bare packets passed, from 62.994 to 66.013 s: host-2570 on machine 71, a gateway, an outside server on machine 26
- `broken_connections` while bare packets passed, from 63.013 to 66.030 s: host-449 on machine 89, a gateway, an outside server on machine 60
- `wrongly_dropped` while bare packets passed, from 57.617 to 67.617 s: host-2620 on machine 16, a gateway, an outside server on machine 118
- `wrongly_dropped` while bare packets passed, from 57.689 to 67.690 s: host-991 on machine 19, a gateway, an outside server on machine 90
- `wrongly_dropped` while bare packets passed, from 57.305 to 67.305 s: host-2446 on machine 25, a gateway, an outside server on machine 37
- `wrongly_dropped` while bare packets passed, from 57.660 to 67.661 s: host-1408 on machine 25, a gateway, an outside server on machine 63
- `wrongly_dropped` while bare packets passed, from 58.020 to 68.020 s: host-1408 on machine 25, a gateway, an outside server on machine 44

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 106: 49 hosts | 3.6; 67; 173 | 0 | 0; 1 | 1 of 9 | 1.2 | 1.57; 3.83 | 1.7 | 1.00 | 12 | 95.3611% | 4,640; 2,646; 2.33 |
| 114: 47 hosts | 12; 52; 193 | 0 | 0; 1 | 1 of 9 | 3.9 | 3.53; 4.44 | 2.4 | 1.00 | 13 | 99.5935% | 5,480; 3,484; 1.35 |
| 43: 44 hosts | 11; 51; 98 | 0 | 0; 0 | 0 of 9 | 3.9 | 3.51; 4.59 | 1.9 | 1.00 | 14 | 95.9719% | 4,472; 2,361; 2.3 |
| 8: relay-1 | 5.6; 32; 103 | 0 | 0; 0 | 0 of 9 | 3.0 | 0.51; 0.90 | 1.1 | 1.00 | 0.0 | 100% | 6,283; 4,312; 0.442 |
| 11: relay-4 | 4.4; 30; 129 | 0 | 0; 0 | 0 of 9 | 2.6 | 0.10; 0.36 | 1.2 | 1.00 | 0.0 | 100% | 6,442; 4,704; 0.423 |
| 60: 47 hosts | 3.7; 28; 62 | 0 | 0; 0 | 0 of 9 | 2.6 | 1.31; 4.14 | 2.4 | 1.00 | 4.6 | 99.4557% | 8,519; 5,620; 0.923 |
| 96: 47 hosts | 5.5; 20; 49 | 0 | 0; 0 | 0 of 9 | 1.9 | 1.44; 2.54 | 2.9 | 1.00 | 4.4 | 99.6599% | 5,637; 4,060; 0.649 |
| 121: 49 hosts | 4.2; 17; 145 | 0 | 0; 0 | 0 of 9 | 2.5 | 1.15; 2.64 | 2.4 | 1.00 | 5.0 | 96.8663% | 4,644; 2,894; 1.18 |
| 5: api-1 | 2.7; 17; 145 | 0 | 0; 0 | 0 of 9 | 3.2 | 0.05; 0.30 | 1.4 | 1.00 | 0.0 | 100% | 1,735; 1,275; 0.049 |
| 13: relay-6 | 3.1; 17; 43 | 0 | 0; 0 | 0 of 9 | 2.2 | 0.06; 0.33 | 1.8 | 1.00 | 0.0 | 100% | 16,535; 12,833; 0.229 |
| 10: relay-3 | 2.3; 14; 116 | 0 | 0; 0 | 0 of 9 | 2.8 | 0.01; 0.22 | 1.5 | 1.00 | 0.0 | 100% | 12,246; 10,153; 0.13 |
| 81: 47 hosts | 4.8; 14; 33 | 0 | 0; 0 | 0 of 9 | 1.2 | 1.10; 2.54 | 3.2 | 1.00 | 3.1 | 99.4199% | 7,347; 5,348; 0.756 |

Only the twelve worst machines are kept here.
