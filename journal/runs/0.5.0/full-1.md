# Where the time goes: corvale (scale 1, seed 3311, seed=3311)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 152 machines; started and loaded in 19.1 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 12 ms: 2,115,652 packets a second crossed between machines in 985,120 bundles. A packet waited 4.7 ms on average, and 0 bundles were lost.

FAILED: 5 broken_connections, 69 wrongly_dropped

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,197 | 50; 215 | 42; 202 | 21; 80 | 2.4; 2.7 | 312 from 23 s | 60; 291 | 43; 279 | 50; 215 |
| boot | 925 | 62; 254 | 56; 254 | 27; 98 | 2.3; 2.6 | 344 from 21 s | 63; 256 | 61; 110* | 62; 254 |
| move | 2,966 | 44; 187 | 35; 166 | 19; 65 | 2.4; 2.9 | 312 from 23 s | 44; 350 | 42; 279 | 44; 187 |
| rule | 177 | 65; 291 | 65; 291 | 24; 71 | 2.7; 4.1 | 294 from 21 s | 85; 294* | 32; 100* | 65; 291 |
| route | 59 | 77; 201* | 76; 201* | 27; 87* | 2.8; 2.3 | 201 from 35 s | 85; 201* | 33; 38* | 77; 201* |
| floating_ip | 39 | 58; 140* | 54; 140* | 42; 58* | 1.4; 2.4 | 140 from 0 s | 64; 140* | 52; 52* | 58; 140* |
| group | 31 | 69; 134* | 69; 134* | 24; 60* | 2.9; 2.2 | 134 from 0 s | 70; 112* | 28; 38* | 69; 134* |
| edit on most hosts | 147 | 80; 294 | 79; 294 | 27; 87 | 2.9; 3.4 | 294 from 21 s | 85; 294 | - | 80; 294 |
| edit on fewer hosts | 120 | 45; 119 | 45; 119 | 21; 71 | 2.1; 1.7 | 134 from 0 s | - | 33; 100* | 45; 119 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 8.43 ms, and 1.89 within the control plane),
a sync of the store's disk (0.44 ms), a packet on a relay's link (4.27 µs) and a host's wake-up (19.1 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.7 | 925 |
| the API server has it | 1.4 | 3.7 | 925 |
| it is parsed | 1.5 | 3.8 | 925 |
| its transaction leaves | 2.0 | 5.5 | 925 |
| the store answers | 9.5 | 17 | 925 |
| the caller has its answer | 11 | 19 | 925 |
| relays have it: half | 10 | 18 | 925 |
| relays have it: the last | 12 | 26 | 925 |
| relays have sent it: half | 10 | 21 | 925 |
| relays have sent it: the last | 12 | 30 | 925 |
| its own host applies it | 13 | 52 | 925 |
| gateways apply it: half | 12 | 21 | 925 |
| gateways apply it: the last | 16 | 41 | 925 |
| probes between VMs: half | 33 | 124 | 925 |
| probes between VMs: the last | 50 | 254 | 925 |
| probes by a gateway: half | 56 | 161 | 925 |
| probes by a gateway: the last | 56 | 161 | 925 |
| the read that shows ACTIVE leaves | 20 | 79 | 925 |
| ACTIVE is read | 26 | 83 | 925 |
| **in effect** | 62 | 254 | 925 |
| the limit | 27 | 98 | 925 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.5 | 2.4 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.6 | 1.0 |
| the store: disk and round trips | 7.7 | 11.9 |
| sending to its host | 4.4 | 6.8 |
| probes | 50 | 77.9 |
| waiting for ACTIVE | 0.0 | 0.0 |

What came last: a probe by a gateway in 570, a probe between VMs in 355.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 12 | 22 | 2,966 |
| probes between VMs: half | 27 | 126 | 2,966 |
| probes between VMs: the last | 39 | 182 | 2,966 |
| probes by a gateway: half | 39 | 143 | 2,966 |
| probes by a gateway: the last | 40 | 143 | 2,966 |
| **in effect** | 44 | 187 | 2,966 |
| the limit | 19 | 65 | 2,966 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 27 | 59.9 |
| the other probes | 18 | 40.1 |
| waiting for an API call | 0.0 | 0.0 |

What came last: a probe by a gateway in 1568, a probe between VMs in 1394, an API call in 4.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.4* | 39 |
| the API server has it | 1.3 | 2.7* | 39 |
| it is parsed | 1.5 | 2.8* | 39 |
| its transaction leaves | 2.0 | 3.2* | 39 |
| the store answers | 10 | 18* | 39 |
| the caller has its answer | 12 | 19* | 39 |
| relays have it: half | 11 | 18* | 39 |
| relays have it: the last | 13 | 23* | 39 |
| relays have sent it: half | 11 | 18* | 39 |
| relays have sent it: the last | 13 | 24* | 39 |
| gateways apply it: half | 13 | 21* | 39 |
| gateways apply it: the last | 17 | 39* | 39 |
| probes by a gateway: half | 43 | 76* | 39 |
| probes by a gateway: the last | 58 | 140* | 39 |
| **in effect** | 58 | 140* | 39 |
| the limit | 42 | 58* | 39 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.4 | 2.4 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.5 | 0.9 |
| the store: disk and round trips | 8.7 | 14.5 |
| sending to gateways | 7.1 | 11.8 |
| probes | 42 | 70.3 |

What came last: a probe by a gateway in 39.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 23 | 147 |
| the API server has it | 1.5 | 25 | 147 |
| it is parsed | 1.6 | 25 | 147 |
| its transaction leaves | 2.5 | 27 | 147 |
| the store answers | 11 | 36 | 147 |
| the caller has its answer | 12 | 38 | 147 |
| relays have it: half | 12 | 37 | 147 |
| relays have it: the last | 14 | 40 | 147 |
| relays have sent it: half | 21 | 46 | 147 |
| relays have sent it: the last | 26 | 53 | 147 |
| gateways apply it: half | 21 | 41 | 147 |
| gateways apply it: the last | 29 | 57 | 147 |
| each machine's first host: half | 14 | 40 | 147 |
| hosts apply it: half | 21 | 47 | 147 |
| hosts apply it: 90% | 30 | 57 | 147 |
| hosts apply it: the last | 76 | 294 | 147 |
| machines finish: half | 32 | 58 | 147 |
| machines finish: 90% | 36 | 62 | 147 |
| machines finish: the last | 76 | 294 | 147 |
| probes between VMs: half | 32 | 53 | 147 |
| probes between VMs: the last | 48 | 135 | 147 |
| **in effect** | 80 | 294 | 147 |
| the limit | 27 | 87 | 147 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.1 | 2.6 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.8 | 1.0 |
| the store: disk and round trips | 8.9 | 11.2 |
| sending to 90% of the hosts | 20 | 25.4 |
| the long tail | 48 | 59.7 |

What came last: the last host in 128, a probe between VMs in 19.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.5 | 120 |
| the API server has it | 1.5 | 4.3 | 120 |
| it is parsed | 1.6 | 4.4 | 120 |
| its transaction leaves | 2.0 | 4.9 | 120 |
| the store answers | 9.9 | 17 | 120 |
| the caller has its answer | 12 | 19 | 120 |
| relays have it: half | 10 | 18 | 120 |
| relays have it: the last | 12 | 20 | 120 |
| relays have sent it: half | 11 | 18 | 120 |
| relays have sent it: the last | 14 | 26 | 120 |
| gateways apply it: half | 18 | 132 | 120 |
| gateways apply it: the last | 24 | 133 | 120 |
| each machine's first host: half | 12 | 20 | 120 |
| hosts apply it: half | 13 | 22 | 120 |
| hosts apply it: 90% | 18 | 46 | 120 |
| hosts apply it: the last | 40 | 119 | 120 |
| machines finish: half | 13 | 24 | 120 |
| machines finish: 90% | 18 | 46 | 120 |
| machines finish: the last | 40 | 119 | 120 |
| probes between VMs: half | 21 | 43 | 120 |
| probes between VMs: the last | 36 | 105 | 120 |
| **in effect** | 45 | 119 | 120 |
| the limit | 21 | 71 | 120 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.7 | 3.8 |
| computing in the API server | 0.1 | 0.3 |
| waiting in its queue, and deciding | 0.3 | 0.7 |
| the store: disk and round trips | 8.3 | 18.2 |
| sending to 90% of the hosts | 7.3 | 16.0 |
| the long tail | 28 | 60.9 |

What came last: a probe between VMs in 62, the last host in 58.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 11 | 19 | 11,450 |
| a write: outside the server | 2.2 | 6.7 | 11,450 |
| a write: receive | 0.1 | 0.2 | 11,450 |
| a write: queue | 0.4 | 1.3 | 11,450 |
| a write: store | 7.9 | 14 | 11,450 |
| a write: answer | 0.1 | 0.3 | 11,450 |
| a read | 5.1 | 11 | 925 |
| a read: outside the server | 1.8 | 6.6 | 925 |
| a read: receive | 0.1 | 0.1 | 925 |
| a read: store | 2.8 | 8.3 | 925 |
| a read: answer | 0.1 | 0.2 | 925 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 7.1 | 33 | 4,197 |
| the pause before the slowest probe | 7.3 | 34 | 4,197 |
| the pause before the read that shows ACTIVE | 0.0 | 0.0 | 925 |
| that, and the read before it | 4.9 | 9.7 | 925 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 4.2 | 2.3 | 3.8 | 9.8 | 1.3 | 0.6 | 78.1 |
| 16 with gateways | 3.9 | 3.3 | 6.2 | 15.2 | 2.5 | 0.0 | 68.9 |
| 122 with hosts | 10.0 | 4.7 | 10.1 | 11.2 | 4.4 | 0.0 | 59.6 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.846 | 28.0 | 112 | 6.14 |
| gateway | 8.98 | 45.7 | 449 | 21.2 |
| host | 143 | 32.3 | 76 | 70.3 |
| relay | 2.3 | 38.1 | 157 | 15.2 |
| store | 2.24 | 35.4 | 83.6 | 11.2 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 16 | 47 (12), 121 (2), 23 (1), 111 (1) |
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 15 | 47 (11), 131 (4) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 3 | 47 (1), 121 (1), 146 (1) |
| rule, ended by the last host: a slower machine: its cores were stolen | 3 | 47 (2), 131 (1) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 2 | 47 (1), 131 (1) |
| move, ended by a probe between VMs: waiting for others, on sound machines | 1 | |
| route, ended by the last host: a slower machine: its cores were stolen | 1 | 131 (1) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 5 | 5 | 0 | 0 | 5 | 0 | 0.0; 0.0 | |
| wrongly_dropped | 69 | 69 | 0 | 0 | 69 | 0 | 0.0; 0.0 | |

- `broken_connections` while bare packets passed, from 27.897 to 30.908 s: host-1959 on machine 15, host-2814 on machine 16, host-1775 on machine 26
- `broken_connections` while bare packets passed, from 27.905 to 30.921 s: host-1959 on machine 15, host-2814 on machine 16, host-1775 on machine 26
- `broken_connections` while bare packets passed, from 27.910 to 30.921 s: host-1959 on machine 15, host-2814 on machine 16, host-1775 on machine 26
- `broken_connections` while bare packets passed, from 27.903 to 30.923 s: host-1959 on machine 15, host-2814 on machine 16, a gateway, an outside server on machine 141
- `broken_connections` while bare packets passed, from 27.892 to 30.924 s: host-1959 on machine 15, host-2814 on machine 16, a gateway, an outside server on machine 124
- `wrongly_dropped` while bare packets passed, from 27.629 to 37.867 s: host-1959 on machine 15, host-2814 on machine 16, a gateway, an outside server on machine 23
- `wrongly_dropped` while bare packets passed, from 27.791 to 37.873 s: host-1959 on machine 15, host-2814 on machine 16, a gateway, an outside server on machine 141
- `wrongly_dropped` while bare packets passed, from 27.793 to 37.874 s: host-1959 on machine 15, host-2814 on machine 16, a gateway, an outside server on machine 55
- `wrongly_dropped` while bare packets passed, from 27.824 to 37.875 s: host-1959 on machine 15, host-2814 on machine 16, a gateway, an outside server on machine 124
- `wrongly_dropped` while bare packets passed, from 27.803 to 37.879 s: host-1959 on machine 15, host-2814 on machine 16, a gateway, an outside server on machine 40

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 47: 34 hosts | 16; 94; 212 | 0 | 0; 2 | 2 of 9 | 3.0 | 2.47; 4.77 | 2.8 | 1.00 | 15 | 99.1628% | 10,174; 5,134; 5.15 |
| 121: 35 hosts | 13; 83; 172 | 0 | 0; 1 | 1 of 9 | 2.0 | 2.40; 4.60 | 3.0 | 1.00 | 14 | 99.6646% | 10,575; 6,238; 4.66 |
| 131: 35 hosts | 18; 73; 163 | 0 | 0; 0 | 0 of 9 | 1.4 | 2.83; 4.28 | 2.8 | 1.00 | 15 | 99.8074% | 10,939; 5,953; 4.92 |
| 23: 25 hosts | 19; 73; 166 | 0 | 0; 0 | 0 of 9 | 2.0 | 3.59; 5.00 | 2.4 | 1.00 | 16 | 99.6906% | 15,917; 5,590; 5.69 |
| 148: 35 hosts | 17; 64; 133 | 0 | 0; 0 | 0 of 9 | 1.7 | 3.11; 4.09 | 3.0 | 1.00 | 16 | 99.6155% | 14,100; 5,842; 5.25 |
| 111: 35 hosts | 9.1; 58; 99 | 0 | 0; 0 | 0 of 9 | 3.2 | 1.80; 4.13 | 2.9 | 1.00 | 10.0 | 99.6743% | 14,562; 6,564; 5.07 |
| 130: 35 hosts | 12; 47; 73 | 0 | 0; 0 | 0 of 9 | 3.7 | 0.41; 1.63 | 4.2 | 1.00 | 3.6 | 99.7001% | 14,500; 6,982; 4.81 |
| 146: 35 hosts | 15; 44; 70 | 0 | 0; 0 | 0 of 9 | 2.5 | 2.26; 3.10 | 3.5 | 1.00 | 9.0 | 99.7428% | 14,591; 6,749; 5 |
| 28: 30 hosts | 9.4; 40; 92 | 0 | 1; 0 | 1 of 9 | 1.8 | 1.60; 3.80 | 3.4 | 1.00 | 6.8 | 99.9094% | 11,132; 6,121; 4.53 |
| 145: 35 hosts | 9.1; 39; 69 | 0 | 0; 0 | 0 of 9 | 3.1 | 0.99; 3.30 | 3.5 | 1.00 | 5.5 | 99.9564% | 10,663; 6,597; 3.98 |
| 50: 34 hosts | 14; 36; 61 | 0 | 0; 0 | 0 of 9 | 2.2 | 1.58; 2.64 | 3.5 | 1.00 | 5.1 | 99.9334% | 10,825; 6,821; 4.17 |
| 91: 1 gateways | 11; 32; 76 | 0 | 0; 0 | 0 of 9 | 1.2 | 0.76; 2.65 | 2.1 | 1.00 | 0.0 | 100% | 21,992; 6,829; 5.62 |

Only the twelve worst machines are kept here.
