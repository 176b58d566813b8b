# Where the time goes: corvale (scale 1, seed 2107, seed=2107)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 149 machines; started and loaded in 16.5 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 12 ms: 2,105,430 packets a second crossed between machines in 966,374 bundles. A packet waited 4.76 ms on average, and 0 bundles were lost.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,197 | 49; 235 | 41; 221 | 22; 111 | 2.2; 2.1 | 385 from 13 s | 56; 258 | 42; 136 | 49; 235 |
| boot | 945 | 59; 235 | 53; 235 | 27; 115 | 2.2; 2.1 | 258 from 33 s | 58; 245 | 56; 136* | 59; 235 |
| move | 2,941 | 44; 211 | 35; 169 | 19; 108 | 2.3; 2.0 | 254 from 2 s | 45; 201 | 41; 100 | 44; 211 |
| rule | 180 | 78; 438 | 78; 438 | 31; 119 | 2.5; 3.7 | 509 from 13 s | 95; 509* | 26; 98* | 78; 438 |
| route | 56 | 86; 456* | 86; 438* | 33; 115* | 2.6; 4.0 | 456 from 6 s | 90; 456* | - | 86; 456* |
| floating_ip | 41 | 57; 324* | 55; 324* | 39; 59* | 1.5; 5.5 | 324 from 45 s | 59; 65* | 55; 55* | 57; 324* |
| group | 34 | 67; 370* | 67; 370* | 31; 154* | 2.2; 2.4 | 370 from 6 s | 101; 370* | 27; 124* | 67; 370* |
| edit on most hosts | 150 | 93; 456 | 93; 438 | 35; 119 | 2.7; 3.8 | 509 from 13 s | 93; 456 | - | 93; 456 |
| edit on fewer hosts | 120 | 50; 223 | 50; 223 | 26; 100 | 1.9; 2.2 | 268 from 60 s | - | 26; 124* | 50; 223 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 8.63 ms, and 2.05 within the control plane),
a sync of the store's disk (0.131 ms), a packet on a relay's link (3.89 µs) and a host's wake-up (21 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.6 | 945 |
| the API server has it | 1.7 | 6.5 | 945 |
| it is parsed | 1.8 | 6.8 | 945 |
| its transaction leaves | 2.4 | 8.4 | 945 |
| the store answers | 9.5 | 22 | 945 |
| the caller has its answer | 11 | 27 | 945 |
| relays have it: half | 9.0 | 20 | 945 |
| relays have it: the last | 12 | 32 | 945 |
| relays have sent it: half | 9.4 | 21 | 945 |
| relays have sent it: the last | 12 | 39 | 945 |
| its own host applies it | 12 | 42 | 945 |
| gateways apply it: half | 11 | 23 | 945 |
| gateways apply it: the last | 16 | 44 | 945 |
| probes between VMs: half | 33 | 95 | 945 |
| probes between VMs: the last | 49 | 235 | 945 |
| probes by a gateway: half | 53 | 146 | 945 |
| probes by a gateway: the last | 53 | 146 | 945 |
| the read that shows ACTIVE leaves | 21 | 73 | 945 |
| ACTIVE is read | 28 | 85 | 945 |
| **in effect** | 59 | 235 | 945 |
| the limit | 27 | 115 | 945 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.2 | 3.6 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.6 | 1.0 |
| the store: disk and round trips | 7.6 | 12.4 |
| sending to its host | 2.8 | 4.6 |
| probes | 48 | 78.2 |
| waiting for ACTIVE | 0.1 | 0.1 |

What came last: a probe by a gateway in 565, a probe between VMs in 370, ACTIVE in 10.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 12 | 29 | 2,941 |
| probes between VMs: half | 26 | 126 | 2,941 |
| probes between VMs: the last | 39 | 206 | 2,941 |
| probes by a gateway: half | 38 | 155 | 2,941 |
| probes by a gateway: the last | 39 | 157 | 2,941 |
| **in effect** | 44 | 211 | 2,941 |
| the limit | 19 | 108 | 2,941 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 27 | 59.9 |
| the other probes | 18 | 40.0 |
| waiting for an API call | 0.0 | 0.1 |

What came last: a probe between VMs in 1545, a probe by a gateway in 1388, an API call in 8.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 4.5* | 41 |
| the API server has it | 1.7 | 10* | 41 |
| it is parsed | 1.7 | 10* | 41 |
| its transaction leaves | 2.1 | 15* | 41 |
| the store answers | 11 | 52* | 41 |
| the caller has its answer | 12 | 62* | 41 |
| relays have it: half | 10 | 34* | 41 |
| relays have it: the last | 13 | 35* | 41 |
| relays have sent it: half | 10 | 34* | 41 |
| relays have sent it: the last | 13 | 35* | 41 |
| gateways apply it: half | 12 | 36* | 41 |
| gateways apply it: the last | 18 | 39* | 41 |
| probes by a gateway: half | 42 | 54* | 41 |
| probes by a gateway: the last | 57 | 324* | 41 |
| **in effect** | 57 | 324* | 41 |
| the limit | 39 | 59* | 41 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.4 | 4.3 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.5 | 1.0 |
| the store: disk and round trips | 9.4 | 16.6 |
| sending to gateways | 7.7 | 13.7 |
| probes | 36 | 64.2 |

What came last: a probe by a gateway in 41.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.9 | 150 |
| the API server has it | 2.0 | 6.6 | 150 |
| it is parsed | 2.1 | 6.7 | 150 |
| its transaction leaves | 2.8 | 12 | 150 |
| the store answers | 11 | 24 | 150 |
| the caller has its answer | 13 | 25 | 150 |
| relays have it: half | 11 | 25 | 150 |
| relays have it: the last | 14 | 32 | 150 |
| relays have sent it: half | 18 | 33 | 150 |
| relays have sent it: the last | 25 | 51 | 150 |
| gateways apply it: half | 20 | 96 | 150 |
| gateways apply it: the last | 25 | 103 | 150 |
| each machine's first host: half | 14 | 27 | 150 |
| hosts apply it: half | 20 | 34 | 150 |
| hosts apply it: 90% | 28 | 60 | 150 |
| hosts apply it: the last | 91 | 438 | 150 |
| machines finish: half | 29 | 62 | 150 |
| machines finish: 90% | 33 | 68 | 150 |
| machines finish: the last | 91 | 438 | 150 |
| probes between VMs: half | 30 | 44 | 150 |
| probes between VMs: the last | 47 | 456 | 150 |
| **in effect** | 93 | 456 | 150 |
| the limit | 35 | 119 | 150 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.4 | 2.6 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.8 | 0.8 |
| the store: disk and round trips | 8.6 | 9.1 |
| sending to 90% of the hosts | 16 | 17.5 |
| the long tail | 66 | 69.9 |

What came last: the last host in 127, a probe between VMs in 23.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.1 | 120 |
| the API server has it | 1.9 | 8.7 | 120 |
| it is parsed | 2.0 | 8.7 | 120 |
| its transaction leaves | 2.3 | 8.9 | 120 |
| the store answers | 9.6 | 24 | 120 |
| the caller has its answer | 11 | 29 | 120 |
| relays have it: half | 8.9 | 22 | 120 |
| relays have it: the last | 12 | 30 | 120 |
| relays have sent it: half | 9.5 | 22 | 120 |
| relays have sent it: the last | 13 | 32 | 120 |
| gateways apply it: half | 16 | 116 | 120 |
| gateways apply it: the last | 21 | 130 | 120 |
| each machine's first host: half | 11 | 24 | 120 |
| hosts apply it: half | 11 | 24 | 120 |
| hosts apply it: 90% | 16 | 64 | 120 |
| hosts apply it: the last | 39 | 219 | 120 |
| machines finish: half | 12 | 26 | 120 |
| machines finish: 90% | 17 | 64 | 120 |
| machines finish: the last | 39 | 219 | 120 |
| probes between VMs: half | 23 | 79 | 120 |
| probes between VMs: the last | 39 | 221 | 120 |
| **in effect** | 50 | 223 | 120 |
| the limit | 26 | 100 | 120 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.3 | 4.1 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.3 | 0.5 |
| the store: disk and round trips | 7.9 | 13.9 |
| sending to 90% of the hosts | 7.8 | 13.8 |
| the long tail | 38 | 67.5 |

What came last: a probe between VMs in 73, the last host in 47.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 11 | 27 | 11,451 |
| a write: outside the server | 2.6 | 12 | 11,451 |
| a write: receive | 0.1 | 0.2 | 11,451 |
| a write: queue | 0.3 | 2.0 | 11,451 |
| a write: store | 7.2 | 17 | 11,451 |
| a write: answer | 0.1 | 0.7 | 11,451 |
| a read | 6.4 | 23 | 945 |
| a read: outside the server | 2.4 | 13 | 945 |
| a read: receive | 0.0 | 0.3 | 945 |
| a read: store | 3.6 | 14 | 945 |
| a read: answer | 0.1 | 0.3 | 945 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 7.5 | 51 | 4,197 |
| the pause before the slowest probe | 7.5 | 54 | 4,197 |
| the pause before the read that shows ACTIVE | 0.0 | 0.0 | 945 |
| that, and the read before it | 5.8 | 18 | 945 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 4.6 | 2.7 | 4.3 | 12.0 | 5.7 | 0.2 | 70.4 |
| 16 with gateways | 2.4 | 2.5 | 5.0 | 12.7 | 6.6 | 0.0 | 70.8 |
| 119 with hosts | 5.1 | 4.0 | 8.5 | 9.3 | 13.4 | 0.0 | 59.6 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.707 | 32.4 | 59.1 | 10.6 |
| gateway | 6.23 | 51.5 | 266 | 13 |
| host | 86.7 | 43.6 | 48 | 69.1 |
| relay | 1.77 | 39.3 | 121 | 29.3 |
| store | 1.61 | 36.3 | 68.2 | 26.6 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 15 | 142 (8), 90 (3), 124 (2), 67 (1), 1 more |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 9 | 138 (3), 142 (3), 92 (1), 100 (1), 1 more |
| rule, ended by the last host: a slower machine: its cores were stolen | 6 | 142 (3), 90 (1), 138 (1), 144 (1) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 4 | 142 (2), 74 (1), 124 (1) |
| route, ended by the last host: a slower machine: its cores were stolen | 3 | 142 (2), 138 (1) |
| floating_ip, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 124 (1) |
| group, ended by the last host: a slower machine: its cores were stolen | 1 | 142 (1) |
| route, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 142 (1) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 142 (1) |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 142: 36 hosts | 27; 186; 343 | 0 | 17; 56 | 12 of 12 | 2.7 | 4.48; 6.08 | 1.7 | 1.00 | 40 | 95.1437% | 10,594; 5,041; 7.01 |
| 38: 34 hosts | 10; 156; 329 | 0 | 20; 19 | 12 of 12 | 3.4 | 3.23; 5.86 | 2.4 | 1.00 | 25 | 97.4459% | 11,036; 5,613; 5.65 |
| 144: 36 hosts | 9.5; 144; 422 | 0 | 9; 24 | 12 of 12 | 2.2 | 2.68; 5.86 | 2.3 | 1.00 | 17 | 98.6447% | 10,836; 6,101; 4.86 |
| 124: 35 hosts | 4.6; 138; 240 | 0 | 7; 19 | 9 of 12 | 2.0 | 1.93; 5.88 | 1.9 | 1.00 | 27 | 98.1125% | 14,538; 6,434; 5.9 |
| 138: 36 hosts | 7.7; 127; 307 | 0 | 8; 17 | 10 of 12 | 2.7 | 2.34; 5.44 | 1.9 | 1.00 | 15 | 98.6424% | 14,793; 6,843; 5.52 |
| 92: 36 hosts | 5.5; 124; 261 | 0 | 6; 8 | 10 of 12 | 0.9 | 1.49; 5.85 | 1.7 | 1.00 | 23 | 98.8391% | 13,087; 6,288; 4.91 |
| 80: 36 hosts | 6.2; 93; 172 | 0 | 0; 1 | 1 of 12 | 2.9 | 1.71; 5.18 | 2.6 | 1.00 | 7.3 | 99.9183% | 10,652; 6,322; 4.1 |
| 99: 36 hosts | 6.1; 67; 156 | 0 | 1; 0 | 1 of 12 | 1.5 | 2.01; 5.31 | 2.7 | 1.00 | 13 | 99.6224% | 14,941; 6,582; 5.03 |
| 71: 35 hosts | 13; 59; 100 | 0 | 0; 1 | 1 of 12 | 2.6 | 3.58; 5.35 | 2.2 | 1.00 | 14 | 99.8777% | 13,949; 6,231; 4.99 |
| 83: 36 hosts | 4.4; 59; 147 | 0 | 0; 0 | 0 of 12 | 2.6 | 0.96; 5.55 | 1.7 | 1.00 | 7.8 | 99.8434% | 10,358; 6,489; 4.24 |
| 122: 35 hosts | 8.6; 58; 137 | 0 | 0; 0 | 0 of 12 | 2.1 | 2.51; 5.47 | 1.8 | 1.00 | 14 | 99.7891% | 10,015; 5,894; 4.45 |
| 67: 35 hosts | 5.1; 57; 234 | 0 | 6; 4 | 3 of 12 | 2.9 | 1.35; 5.47 | 1.7 | 1.00 | 10.0 | 99.6684% | 13,355; 6,550; 4.6 |

Only the twelve worst machines are kept here.
