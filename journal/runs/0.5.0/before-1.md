# Where the time goes: corvale (scale 1, seed 1101, seed=1101)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 96 machines; started and loaded in 51.8 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

INVALID: the generator ran late, by 483 ms at p99 and 18411 ms at most; lower the load, or give it more cores. That may explain 136 applied_late, 3171 broken_connections, 91148 wrongly_dropped, first try 94.8807% is below 99%, tenant 2996's first try 37.41% is below 95%, standing connections' first try 96.9785% is below 99%

## Beside the limit

| p50; p99 in ms | timed | time to effect | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|
| all | 4,197 | 173; 19,404 | 36; 491 | 4.8; 39.5 | 52,764 from 4 s | 328; 27,575 | 92; 9,491 | 173; 19,404 |
| boot | 946 | 379; 28,248 | 45; 623 | 8.5; 45.3 | never from 18 s | 387; 28,522 | 132; 9,491* | 379; 28,248 |
| move | 2,946 | 111; 16,283 | 30; 427 | 3.7; 38.2 | 29,965 from 10 s | 127; 18,579 | 87; 14,958 | 111; 16,283 |
| rule | 174 | 389; never | 59; 274 | 6.6; - | never from 0 s | 593; never* | 114; 3,236* | 389; never |
| route | 59 | 553; 5,550* | 70; 590* | 7.9; 9.4 | 5,550 from 50 s | 658; 5,550* | - | 553; 5,550* |
| floating_ip | 39 | 156; 5,152* | 18; 20* | 8.8; 257.3 | 5,152 from 42 s | 197; 263* | 120; 184* | 156; 5,152* |
| group | 33 | 311; 2,096* | 59; 255* | 5.3; 8.2 | 2,096 from 15 s | 625; 965* | 51; 71* | 311; 2,096* |
| edit on most hosts | 140 | 622; never | 70; 590 | 8.9; - | never from 3 s | 622; never | - | 622; never |
| edit on fewer hosts | 126 | 160; never | 44; 245 | 3.7; - | never from 0 s | - | 100; 3,236* | 160; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 10.9 ms, and 3.58 within the control plane),
a sync of the store's disk (0.122 ms), a packet on a relay's link (5.26 µs) and a host's wake-up (28.4 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.5 | 8.7 | 946 |
| the API server has it | 3.6 | 15 | 946 |
| it is parsed | 3.7 | 15 | 946 |
| its transaction leaves | 46 | 174 | 946 |
| the store answers | 84 | 227 | 946 |
| the caller has its answer | 88 | 232 | 946 |
| relays have it: half | 82 | 222 | 946 |
| relays have it: the last | 87 | 229 | 946 |
| relays have sent it: half | 83 | 224 | 946 |
| relays have sent it: the last | 97 | 260 | 946 |
| its own host applies it | 97 | 253 | 946 |
| gateways apply it: half | 87 | 230 | 946 |
| gateways apply it: the last | 109 | 250 | 946 |
| probes between VMs: half | 139 | 1,232 | 946 |
| probes between VMs: the last | 213 | 21,410 | 946 |
| probes by a gateway: half | 176 | 12,527 | 946 |
| probes by a gateway: the last | 176 | 12,527 | 946 |
| the read that shows ACTIVE leaves | 227 | 966 | 946 |
| ACTIVE is read | 291 | 1,035 | 946 |
| **in effect** | 379 | 28,248 | 946 |
| the limit | 45 | 623 | 946 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 4.6 | 1.1 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 42 | 10.1 |
| the store: disk and round trips | 39 | 9.5 |
| sending to its host | 12 | 2.8 |
| probes | 169 | 40.8 |
| waiting for ACTIVE | 148 | 35.7 |

What came last: ACTIVE in 518, a probe between VMs in 313, a probe by a gateway in 115.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 57 | 180 | 2,946 |
| probes between VMs: half | 34 | 600 | 2,946 |
| probes between VMs: the last | 90 | 15,917 | 2,946 |
| probes by a gateway: half | 60 | 2,436 | 2,946 |
| probes by a gateway: the last | 61 | 2,802 | 2,946 |
| **in effect** | 111 | 16,283 | 2,946 |
| the limit | 30 | 427 | 2,946 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 59 | 34.1 |
| the other probes | 106 | 61.7 |
| waiting for an API call | 7.3 | 4.3 |

What came last: a probe between VMs in 1603, an API call in 683, a probe by a gateway in 660.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.6* | 39 |
| the API server has it | 2.3 | 9.3* | 39 |
| it is parsed | 2.4 | 9.4* | 39 |
| its transaction leaves | 3.3 | 69* | 39 |
| the store answers | 41 | 115* | 39 |
| the caller has its answer | 42 | 117* | 39 |
| relays have it: half | 40 | 120* | 39 |
| relays have it: the last | 41 | 123* | 39 |
| relays have sent it: half | 40 | 120* | 39 |
| relays have sent it: the last | 42 | 124* | 39 |
| gateways apply it: half | 44 | 126* | 39 |
| gateways apply it: the last | 63 | 131* | 39 |
| probes by a gateway: half | 94 | 351* | 39 |
| probes by a gateway: the last | 156 | 5,152* | 39 |
| **in effect** | 156 | 5,152* | 39 |
| the limit | 18 | 20* | 39 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.7 | 1.5 |
| computing in the API server | 0.2 | 0.1 |
| waiting in its queue, and deciding | 4.8 | 2.8 |
| the store: disk and round trips | 39 | 22.3 |
| sending to gateways | 20 | 11.4 |
| probes | 108 | 61.8 |

What came last: a probe by a gateway in 39.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.5 | 4.6 | 140 |
| the API server has it | 5.2 | 15 | 140 |
| it is parsed | 5.4 | 16 | 140 |
| its transaction leaves | 21 | 103 | 140 |
| the store answers | 55 | 171 | 140 |
| the caller has its answer | 61 | 179 | 140 |
| relays have it: half | 51 | 167 | 140 |
| relays have it: the last | 56 | 169 | 140 |
| relays have sent it: half | 60 | 175 | 140 |
| relays have sent it: the last | 85 | 216 | 140 |
| gateways apply it: half | 67 | 172 | 140 |
| gateways apply it: the last | 84 | 190 | 140 |
| each machine's first host: half | 56 | 168 | 140 |
| hosts apply it: half | 69 | 182 | 140 |
| hosts apply it: 90% | 93 | 226 | 140 |
| hosts apply it: the last | 550 | 2,570 | 140 |
| machines finish: half | 96 | 236 | 140 |
| machines finish: 90% | 127 | 267 | 140 |
| machines finish: the last | 550 | 2,570 | 140 |
| probes between VMs: half | 82 | 216 | 140 |
| probes between VMs: the last | 150 | never | 140 |
| **in effect** | 622 | never | 140 |
| the limit | 70 | 590 | 140 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 5.5 | 0.8 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 21 | 3.2 |
| the store: disk and round trips | 36 | 5.5 |
| sending to 90% of the hosts | 36 | 5.4 |
| the long tail | 562 | 85.0 |

What came last: the last host in 125, a probe between VMs in 13, a cold probe in 2.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 3.1 | 126 |
| the API server has it | 3.1 | 14 | 126 |
| it is parsed | 3.3 | 14 | 126 |
| its transaction leaves | 4.9 | 17 | 126 |
| the store answers | 39 | 157 | 126 |
| the caller has its answer | 45 | 161 | 126 |
| relays have it: half | 38 | 155 | 126 |
| relays have it: the last | 41 | 157 | 126 |
| relays have sent it: half | 40 | 158 | 126 |
| relays have sent it: the last | 44 | 163 | 126 |
| gateways apply it: half | 47 | 159 | 126 |
| gateways apply it: the last | 66 | 169 | 126 |
| each machine's first host: half | 43 | 157 | 126 |
| hosts apply it: half | 44 | 164 | 126 |
| hosts apply it: 90% | 60 | 251 | 126 |
| hosts apply it: the last | 134 | 1,316 | 126 |
| machines finish: half | 45 | 179 | 126 |
| machines finish: 90% | 62 | 251 | 126 |
| machines finish: the last | 134 | 1,316 | 126 |
| probes between VMs: half | 60 | 243 | 126 |
| probes between VMs: the last | 103 | never | 126 |
| **in effect** | 160 | never | 126 |
| the limit | 44 | 245 | 126 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.7 | 1.7 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 2.5 | 1.1 |
| the store: disk and round trips | 38 | 17.1 |
| sending to 90% of the hosts | 21 | 9.5 |
| the long tail | 155 | 70.5 |

What came last: a probe between VMs in 63, the last host in 59, a cold probe in 4.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 45 | 194 | 11,450 |
| a write: outside the server | 4.8 | 22 | 11,450 |
| a write: receive | 0.1 | 0.5 | 11,450 |
| a write: queue | 0.4 | 132 | 11,450 |
| a write: store | 33 | 104 | 11,450 |
| a write: answer | 0.2 | 2.8 | 11,450 |
| a read | 54 | 212 | 946 |
| a read: outside the server | 5.4 | 32 | 946 |
| a read: receive | 0.0 | 0.4 | 946 |
| a read: store | 47 | 207 | 946 |
| a read: answer | 0.1 | 0.7 | 946 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| the pause between two probes | 18 | 3,442 | 4,197 |
| the pause before the read that shows ACTIVE | 0.0 | 33 | 946 |
| that, and the read before it | 41 | 159 | 946 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 7 with control | 10.3 | 5.3 | 0.9 | 20.7 | 8.2 | 0.3 | 54.2 |
| 16 with gateways | 7.5 | 5.9 | 0.4 | 29.7 | 15.1 | 0.0 | 41.4 |
| 73 with hosts | 15.7 | 13.1 | 7.2 | 29.5 | 14.6 | 0.0 | 19.9 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.747 | 29.2 | 93.8 | 103 |
| gateway | 8.36 | 44.1 | 531 | 130 |
| host | 83.4 | 45.3 | 55.7 | 750 |
| relay | 1.99 | 37.3 | 133 | 68.4 |
| store | 1.62 | 32.6 | 93 | 158 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: more work: its cores were full | 13 | 61 (13) |
| boot, ended by a probe between VMs: more work: its cores were full, and bare packets slow | 7 | 61 (7) |
| move, ended by a probe between VMs: more work: its cores were full, and bare packets slow | 6 | 61 (6) |
| boot, ended by a probe by a gateway: more work: its cores were full | 4 | 61 (3), 65 (1) |
| boot, ended by a probe between VMs: more work: its cores were full | 3 | 61 (3) |
| rule, ended by a probe between VMs: more work: its cores were full | 2 | 61 (2) |
| rule, ended by a probe between VMs: more work: its cores were full, and bare packets slow | 2 | 61 (2) |
| boot, ended by a probe by a gateway: a slower machine: bare packets were slow too | 1 | 61 (1) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 56 (1) |
| boot, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 56 (1) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|
| broken_connections | 3,171 | 3,177 | 3,116 | 0 | 61 | 918; 2,666 | 61 (2151), 56 (885), 91 (79), 65 (1) |
| applied_late | 136 | 136 | 135 | 0 | 1 | 708; 2,666 | 61 (121), 56 (14) |
| wrongly_dropped | 91,148 | 41,401 | 41,400 | 1 | 0 | 1,048; 2,666 | 61 (26809), 56 (14556), 65 (31), 91 (4) |

- `broken_connections` while bare packets passed, from 68.958 to 72.079 s: host-102 on machine 8, a gateway, an outside server on machine 9
- `broken_connections` while bare packets passed, from 69.181 to 72.215 s: host-102 on machine 8, a gateway, an outside server on machine 10
- `broken_connections` while bare packets passed, from 69.236 to 72.419 s: host-102 on machine 8, a gateway, an outside server on machine 10
- `broken_connections` while bare packets passed, from 69.203 to 72.229 s: host-102 on machine 8, a gateway, an outside server on machine 13
- `broken_connections` while bare packets passed, from 69.304 to 72.434 s: host-102 on machine 8, a gateway, an outside server on machine 13
- `applied_late` while bare packets passed, from 67.340 to 71.340 s: host-2220 on machine 61, host-3460 on machine 28

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | stolen cores: mean; worst second | busy cores | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|
| 56: 57 hosts | 38; 906; 1,634 | 171 | 1.56; 2.75 | 2.1 | 1,638 | 55.9369% |
| 61: 57 hosts | 53; 651; 2,666 | 180 | 0.55; 1.01 | 3.2 | 17,302 | 38.8459% |
| 65: 57 hosts | 18; 170; 970 | 0 | 0.95; 1.92 | 2.6 | 918 | 92.2272% |
| 57: 1 gateways | 10; 108; 204 | 14 | 0.97; 2.48 | 1.2 | 0.0 | 100% |
| 55: 57 hosts | 20; 108; 172 | 7 | 0.57; 1.05 | 3.1 | 426 | 90.5386% |
| 89: 57 hosts | 15; 104; 213 | 0 | 1.14; 2.39 | 2.3 | 119 | 95.1408% |
| 85: 57 hosts | 15; 103; 433 | 23 | 1.03; 1.92 | 2.5 | 88 | 92.8107% |
| 91: 57 hosts | 8.5; 100; 577 | 16 | 0.45; 0.71 | 2.6 | 3,408 | 93.9839% |
| 62: 1 gateways | 9.5; 92; 205 | 12 | 1.08; 2.32 | 1.3 | 0.0 | 100% |
| 88: 57 hosts | 6.7; 92; 176 | 0 | 0.73; 2.46 | 2.4 | 139 | 94.5392% |
