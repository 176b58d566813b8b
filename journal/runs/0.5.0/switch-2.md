# Where the time goes: corvale (scale 1, seed 2104, seed=2104)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 84 machines; started and loaded in 37.1 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 16 ms: 2,117,764 packets a second crossed between machines in 353,378 bundles. A packet waited 7.7 ms on average, and 0 bundles were lost.

FAILED: 45 applied_late, 156 broken_connections, 6429 wrongly_dropped, first try 97.9254% is below 99%, tenant 1613's first try 72.7605% is below 95%, standing connections' first try 98.5475% is below 99%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,196 | 101; 1,187 | 90; 1,080 | 38; 212 | 2.6; 5.6 | 2,711 from 15 s | 152; 1,414 | 73; 1,380 | 101; 1,187 |
| boot | 937 | 159; 626 | 152; 513 | 48; 177 | 3.3; 3.5 | 1,982 from 15 s | 169; 504 | 104; 974* | 159; 626 |
| move | 2,951 | 77; 1,131 | 67; 1,006 | 35; 212 | 2.2; 5.3 | 2,023 from 15 s | 83; 1,680 | 71; 1,380 | 77; 1,131 |
| rule | 176 | 178; 2,400 | 177; 2,400 | 37; 434 | 4.8; 5.5 | 6,643 from 11 s | 256; 2,400* | 45; 95* | 178; 2,400 |
| route | 56 | 248; 3,255* | 234; 2,826* | 42; 272* | 5.9; 12.0 | 3,255 from 16 s | 256; 3,255* | 88; 124* | 248; 3,255* |
| floating_ip | 42 | 92; 882* | 86; 882* | 53; 88* | 1.7; 10.1 | 882 from 15 s | 64; 73* | 92; 142* | 92; 882* |
| group | 34 | 132; 1,080* | 132; 1,080* | 33; 243* | 4.0; 4.4 | 1,080 from 11 s | - | 28; 48* | 132; 1,080* |
| edit on most hosts | 136 | 253; 3,078 | 250; 2,575 | 42; 272 | 6.0; 11.3 | 3,255 from 16 s | 256; 3,078 | - | 253; 3,078 |
| edit on fewer hosts | 130 | 112; 1,802 | 109; 1,653 | 32; 249 | 3.5; 7.2 | 6,643 from 11 s | - | 48; 124* | 112; 1,802 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 17.1 ms, and 2.33 within the control plane),
a sync of the store's disk (0.145 ms), a packet on a relay's link (4.02 µs) and a host's wake-up (26 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 9.6 | 937 |
| the API server has it | 11 | 57 | 937 |
| it is parsed | 11 | 58 | 937 |
| its transaction leaves | 17 | 159 | 937 |
| the store answers | 52 | 214 | 937 |
| the caller has its answer | 67 | 263 | 937 |
| relays have it: half | 38 | 218 | 937 |
| relays have it: the last | 44 | 225 | 937 |
| relays have sent it: half | 39 | 220 | 937 |
| relays have sent it: the last | 46 | 248 | 937 |
| its own host applies it | 43 | 234 | 937 |
| gateways apply it: half | 40 | 222 | 937 |
| gateways apply it: the last | 49 | 229 | 937 |
| probes between VMs: half | 102 | 345 | 937 |
| probes between VMs: the last | 139 | 536 | 937 |
| probes by a gateway: half | 130 | 387 | 937 |
| probes by a gateway: the last | 130 | 387 | 937 |
| the read that shows ACTIVE leaves | 73 | 281 | 937 |
| ACTIVE is read | 134 | 393 | 937 |
| **in effect** | 159 | 626 | 937 |
| the limit | 48 | 177 | 937 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 12 | 7.6 |
| computing in the API server | 0.3 | 0.2 |
| waiting in its queue, and deciding | 9.4 | 6.0 |
| the store: disk and round trips | 31 | 19.8 |
| sending to its host | 3.2 | 2.0 |
| probes | 90 | 58.0 |
| waiting for ACTIVE | 10 | 6.4 |

What came last: a probe by a gateway in 344, ACTIVE in 304, a probe between VMs in 289.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 49 | 199 | 2,951 |
| probes between VMs: half | 42 | 537 | 2,951 |
| probes between VMs: the last | 59 | 1,127 | 2,951 |
| probes by a gateway: half | 59 | 621 | 2,951 |
| probes by a gateway: the last | 60 | 621 | 2,951 |
| **in effect** | 77 | 1,131 | 2,951 |
| the limit | 35 | 212 | 2,951 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 45 | 52.0 |
| the other probes | 33 | 38.4 |
| waiting for an API call | 8.4 | 9.7 |

What came last: a probe between VMs in 1175, a probe by a gateway in 1092, an API call in 684.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.1* | 42 |
| the API server has it | 7.7 | 24* | 42 |
| it is parsed | 7.8 | 24* | 42 |
| its transaction leaves | 9.5 | 68* | 42 |
| the store answers | 28 | 107* | 42 |
| the caller has its answer | 37 | 131* | 42 |
| relays have it: half | 20 | 99* | 42 |
| relays have it: the last | 23 | 108* | 42 |
| relays have sent it: half | 20 | 105* | 42 |
| relays have sent it: the last | 24 | 116* | 42 |
| gateways apply it: half | 23 | 101* | 42 |
| gateways apply it: the last | 30 | 113* | 42 |
| probes by a gateway: half | 61 | 136* | 42 |
| probes by a gateway: the last | 92 | 882* | 42 |
| **in effect** | 92 | 882* | 42 |
| the limit | 53 | 88* | 42 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 8.3 | 8.5 |
| computing in the API server | 0.2 | 0.2 |
| waiting in its queue, and deciding | 3.5 | 3.6 |
| the store: disk and round trips | 20 | 20.6 |
| sending to gateways | 6.4 | 6.6 |
| probes | 59 | 60.4 |

What came last: a probe by a gateway in 42.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.1 | 136 |
| the API server has it | 8.9 | 44 | 136 |
| it is parsed | 9.0 | 44 | 136 |
| its transaction leaves | 10 | 110 | 136 |
| the store answers | 35 | 239 | 136 |
| the caller has its answer | 42 | 291 | 136 |
| relays have it: half | 29 | 138 | 136 |
| relays have it: the last | 34 | 138 | 136 |
| relays have sent it: half | 37 | 149 | 136 |
| relays have sent it: the last | 51 | 158 | 136 |
| gateways apply it: half | 40 | 141 | 136 |
| gateways apply it: the last | 50 | 145 | 136 |
| each machine's first host: half | 33 | 141 | 136 |
| hosts apply it: half | 40 | 149 | 136 |
| hosts apply it: 90% | 55 | 160 | 136 |
| hosts apply it: the last | 250 | 2,400 | 136 |
| machines finish: half | 52 | 159 | 136 |
| machines finish: 90% | 66 | 187 | 136 |
| machines finish: the last | 250 | 2,400 | 136 |
| probes between VMs: half | 61 | 969 | 136 |
| probes between VMs: the last | 111 | 3,078 | 136 |
| **in effect** | 253 | 3,078 | 136 |
| the limit | 42 | 272 | 136 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 11 | 3.3 |
| computing in the API server | 0.3 | 0.1 |
| waiting in its queue, and deciding | 7.0 | 2.1 |
| the store: disk and round trips | 26 | 7.9 |
| sending to 90% of the hosts | 18 | 5.5 |
| the long tail | 272 | 81.2 |

What came last: the last host in 101, a probe between VMs in 30, a cold probe in 5.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.7 | 130 |
| the API server has it | 7.7 | 35 | 130 |
| it is parsed | 7.8 | 35 | 130 |
| its transaction leaves | 8.9 | 68 | 130 |
| the store answers | 30 | 144 | 130 |
| the caller has its answer | 39 | 179 | 130 |
| relays have it: half | 24 | 82 | 130 |
| relays have it: the last | 28 | 93 | 130 |
| relays have sent it: half | 24 | 83 | 130 |
| relays have sent it: the last | 28 | 93 | 130 |
| gateways apply it: half | 33 | 145 | 130 |
| gateways apply it: the last | 42 | 206 | 130 |
| each machine's first host: half | 26 | 84 | 130 |
| hosts apply it: half | 27 | 85 | 130 |
| hosts apply it: 90% | 39 | 230 | 130 |
| hosts apply it: the last | 98 | 1,080 | 130 |
| machines finish: half | 29 | 86 | 130 |
| machines finish: 90% | 41 | 230 | 130 |
| machines finish: the last | 98 | 1,080 | 130 |
| probes between VMs: half | 44 | 97 | 130 |
| probes between VMs: the last | 70 | 1,802 | 130 |
| **in effect** | 112 | 1,802 | 130 |
| the limit | 32 | 249 | 130 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 9.7 | 6.3 |
| computing in the API server | 0.2 | 0.1 |
| waiting in its queue, and deciding | 2.0 | 1.3 |
| the store: disk and round trips | 23 | 15.1 |
| sending to 90% of the hosts | 8.1 | 5.3 |
| the long tail | 110 | 71.8 |

What came last: a probe between VMs in 65, the last host in 65.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 38 | 188 | 11,455 |
| a write: outside the server | 15 | 75 | 11,455 |
| a write: receive | 0.1 | 2.6 | 11,455 |
| a write: queue | 0.3 | 53 | 11,455 |
| a write: store | 20 | 90 | 11,455 |
| a write: answer | 0.2 | 18 | 11,455 |
| a read | 51 | 215 | 937 |
| a read: outside the server | 19 | 80 | 937 |
| a read: receive | 0.0 | 1.1 | 937 |
| a read: store | 28 | 168 | 937 |
| a read: answer | 0.1 | 3.7 | 937 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 12 | 185 | 4,196 |
| the pause before the slowest probe | 15 | 185 | 4,196 |
| the pause before the read that shows ACTIVE | 0.0 | 0.0 | 937 |
| that, and the read before it | 0.0 | 79 | 937 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 4.6 | 2.9 | 4.9 | 11.8 | 12.8 | 0.2 | 62.9 |
| 16 with gateways | 3.9 | 3.0 | 5.2 | 8.8 | 6.5 | 0.0 | 72.7 |
| 54 with hosts | 16.2 | 9.8 | 14.1 | 7.0 | 12.0 | 0.0 | 41.0 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 1.02 | 33.0 | 225 | 256 |
| gateway | 8.71 | 43.7 | 457 | 12.8 |
| host | 112 | 37.8 | 63.3 | 215 |
| relay | 1.81 | 41.1 | 153 | 36 |
| store | 1.35 | 40.4 | 67.4 | 23.1 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: more work: its cores were full | 13 | 46 (13) |
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 9 | 46 (9) |
| route, ended by a cold probe: waiting for others, on sound machines | 3 | |
| route, ended by a probe between VMs: more work: its cores were full | 3 | 46 (3) |
| rule, ended by the last host: more work: its cores were full | 3 | 46 (2), 65 (1) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 2 | 46 (2) |
| rule, ended by a probe between VMs: more work: its cores were full | 2 | 23 (1), 46 (1) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 46 (1) |
| route, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 46 (1) |
| route, ended by the last host: more work: its cores were full | 1 | 46 (1) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 46 (1) |
| rule, ended by a probe between VMs: waiting for others, on sound machines | 1 | |
| rule, ended by the last host: a slower machine: its cores were stolen | 1 | 46 (1) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 156 | 156 | 156 | 0 | 0 | 0 | 408; 997 | 46 (128), 23 (28) |
| applied_late | 45 | 45 | 45 | 0 | 0 | 0 | 408; 997 | 46 (45) |
| wrongly_dropped | 6,429 | 5,998 | 5,992 | 0 | 6 | 0 | 595; 997 | 46 (5975), 65 (11), 23 (6) |

- `wrongly_dropped` while bare packets passed, from 31.707 to 41.708 s: host-2877 on machine 46, host-1518 on machine 48
- `wrongly_dropped` while bare packets passed, from 31.711 to 41.712 s: host-2877 on machine 46, host-3401 on machine 41
- `wrongly_dropped` while bare packets passed, from 32.086 to 42.092 s: host-2877 on machine 46, host-3086 on machine 72
- `wrongly_dropped` while bare packets passed, from 32.087 to 42.092 s: host-2877 on machine 46, host-2932 on machine 48
- `wrongly_dropped` while bare packets passed, from 32.089 to 42.092 s: host-2877 on machine 46, host-710 on machine 77

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 46: 75 hosts | 42; 535; 997 | 0 | 290; 304 | 9 of 9 | 1.4 | 4.47; 5.84 | 2.5 | 1.00 | 113 | 73.8065% | 29,735; 3,487; 13.7 |
| 23: 72 hosts | 27; 222; 551 | 0 | 68; 195 | 9 of 9 | 1.5 | 3.69; 5.58 | 2.6 | 1.00 | 76 | 81.9419% | 31,570; 3,828; 11.4 |
| 76: 76 hosts | 17; 149; 400 | 0 | 18; 53 | 9 of 9 | 1.1 | 2.71; 5.05 | 3.3 | 1.00 | 44 | 94.852% | 28,067; 4,194; 8.94 |
| 81: 76 hosts | 17; 144; 266 | 0 | 17; 31 | 7 of 9 | 1.4 | 2.39; 5.35 | 3.5 | 1.00 | 22 | 95.8888% | 27,497; 4,363; 8.78 |
| 65: 76 hosts | 17; 136; 269 | 0 | 62; 40 | 7 of 9 | 2.1 | 1.60; 5.10 | 3.3 | 1.00 | 35 | 94.2177% | 28,781; 4,268; 8.99 |
| 60: 76 hosts | 17; 91; 163 | 0 | 2; 7 | 3 of 9 | 1.2 | 2.16; 4.90 | 3.4 | 1.00 | 25 | 97.755% | 27,693; 4,338; 8.49 |
| 5: api-1 | 10; 65; 129 | 0 | 0; 1 | 1 of 9 | 1.9 | 2.31; 3.15 | 0.8 | 1.00 | 0.0 | 100% | 1,519; 896; 0.291 |
| 44: 1 gateways | 10; 64; 182 | 0 | 36; 14 | 3 of 9 | 1.5 | 0.41; 3.32 | 1.6 | 1.00 | 0.0 | 100% | 33,254; 3,111; 7.84 |
| 39: 75 hosts | 15; 55; 92 | 0 | 8; 2 | 2 of 9 | 1.2 | 1.65; 4.58 | 3.1 | 1.00 | 7.2 | 98.9369% | 26,467; 4,514; 7.78 |
| 4: api-0 | 11; 54; 133 | 0 | 40; 30 | 1 of 9 | 2.0 | 2.33; 2.98 | 0.9 | 1.00 | 0.0 | 100% | 1,640; 946; 0.302 |
