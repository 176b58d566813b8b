# Where the time goes: corvale (scale 1, seed 3312, seed=3312)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 146 machines; started and loaded in 16.9 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 12 ms: 2,111,158 packets a second crossed between machines in 964,011 bundles. A packet waited 4.77 ms on average, and 0 bundles were lost.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,201 | 48; 181 | 40; 171 | 21; 73 | 2.2; 2.5 | 228 from 21 s | 54; 204 | 40; 192 | 48; 181 |
| boot | 955 | 58; 201 | 51; 201 | 27; 85 | 2.2; 2.4 | 221 from 24 s | 57; 206 | 62; 105* | 58; 201 |
| move | 2,937 | 42; 152 | 34; 129 | 19; 71 | 2.3; 2.1 | 228 from 18 s | 41; 144 | 39; 192 | 42; 152 |
| rule | 177 | 64; 153 | 64; 153 | 23; 57 | 2.8; 2.7 | 159 from 14 s | 87; 159* | 29; 53* | 64; 153 |
| route | 57 | 80; 282* | 80; 282* | 27; 52* | 3.0; 5.4 | 282 from 21 s | 87; 282* | - | 80; 282* |
| floating_ip | 41 | 55; 177* | 52; 177* | 41; 51* | 1.3; 3.4 | 177 from 51 s | 51; 72* | 55; 66* | 55; 177* |
| group | 34 | 41; 107* | 38; 107* | 21; 39* | 1.9; 2.7 | 107 from 44 s | 76; 107* | 31; 33* | 41; 107* |
| edit on most hosts | 133 | 85; 282 | 84; 282 | 26; 52 | 3.2; 5.4 | 282 from 21 s | 87; 282 | - | 85; 282 |
| edit on fewer hosts | 135 | 41; 114 | 40; 114 | 21; 57 | 2.0; 2.0 | 152 from 0 s | - | 31; 53* | 41; 114 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 8.94 ms, and 2.04 within the control plane),
a sync of the store's disk (0.394 ms), a packet on a relay's link (5.3 µs) and a host's wake-up (21.1 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.9 | 955 |
| the API server has it | 1.5 | 4.8 | 955 |
| it is parsed | 1.6 | 5.0 | 955 |
| its transaction leaves | 2.1 | 8.3 | 955 |
| the store answers | 10 | 21 | 955 |
| the caller has its answer | 12 | 24 | 955 |
| relays have it: half | 11 | 21 | 955 |
| relays have it: the last | 12 | 24 | 955 |
| relays have sent it: half | 11 | 24 | 955 |
| relays have sent it: the last | 12 | 29 | 955 |
| its own host applies it | 13 | 38 | 955 |
| gateways apply it: half | 13 | 26 | 955 |
| gateways apply it: the last | 15 | 35 | 955 |
| probes between VMs: half | 34 | 76 | 955 |
| probes between VMs: the last | 47 | 201 | 955 |
| probes by a gateway: half | 55 | 127 | 955 |
| probes by a gateway: the last | 55 | 127 | 955 |
| the read that shows ACTIVE leaves | 21 | 60 | 955 |
| ACTIVE is read | 27 | 66 | 955 |
| **in effect** | 58 | 201 | 955 |
| the limit | 27 | 85 | 955 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.8 | 3.1 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.6 | 1.1 |
| the store: disk and round trips | 8.2 | 14.2 |
| sending to its host | 3.9 | 6.7 |
| probes | 43 | 74.7 |
| waiting for ACTIVE | 0.0 | 0.0 |

What came last: a probe by a gateway in 687, a probe between VMs in 265, ACTIVE in 3.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 14 | 30 | 2,937 |
| probes between VMs: half | 26 | 114 | 2,937 |
| probes between VMs: the last | 37 | 149 | 2,937 |
| probes by a gateway: half | 38 | 132 | 2,937 |
| probes by a gateway: the last | 39 | 133 | 2,937 |
| **in effect** | 42 | 152 | 2,937 |
| the limit | 19 | 71 | 2,937 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 26 | 61.7 |
| the other probes | 16 | 38.3 |
| waiting for an API call | 0.0 | 0.0 |

What came last: a probe by a gateway in 1584, a probe between VMs in 1347, an API call in 6.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.5* | 41 |
| the API server has it | 1.8 | 6.8* | 41 |
| it is parsed | 1.9 | 7.0* | 41 |
| its transaction leaves | 2.5 | 7.4* | 41 |
| the store answers | 12 | 25* | 41 |
| the caller has its answer | 14 | 32* | 41 |
| relays have it: half | 12 | 21* | 41 |
| relays have it: the last | 13 | 22* | 41 |
| relays have sent it: half | 12 | 21* | 41 |
| relays have sent it: the last | 13 | 23* | 41 |
| gateways apply it: half | 14 | 23* | 41 |
| gateways apply it: the last | 16 | 25* | 41 |
| probes by a gateway: half | 41 | 58* | 41 |
| probes by a gateway: the last | 55 | 177* | 41 |
| **in effect** | 55 | 177* | 41 |
| the limit | 41 | 51* | 41 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.0 | 3.7 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.5 | 1.0 |
| the store: disk and round trips | 9.4 | 17.4 |
| sending to gateways | 4.4 | 8.1 |
| probes | 38 | 69.6 |

What came last: a probe by a gateway in 41.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.1 | 133 |
| the API server has it | 1.7 | 5.4 | 133 |
| it is parsed | 1.8 | 5.5 | 133 |
| its transaction leaves | 2.8 | 11 | 133 |
| the store answers | 11 | 18 | 133 |
| the caller has its answer | 13 | 21 | 133 |
| relays have it: half | 12 | 25 | 133 |
| relays have it: the last | 13 | 30 | 133 |
| relays have sent it: half | 20 | 32 | 133 |
| relays have sent it: the last | 25 | 37 | 133 |
| gateways apply it: half | 22 | 89 | 133 |
| gateways apply it: the last | 29 | 92 | 133 |
| each machine's first host: half | 14 | 28 | 133 |
| hosts apply it: half | 21 | 39 | 133 |
| hosts apply it: 90% | 29 | 50 | 133 |
| hosts apply it: the last | 80 | 282 | 133 |
| machines finish: half | 30 | 51 | 133 |
| machines finish: 90% | 35 | 57 | 133 |
| machines finish: the last | 80 | 282 | 133 |
| probes between VMs: half | 31 | 50 | 133 |
| probes between VMs: the last | 48 | 130 | 133 |
| **in effect** | 85 | 282 | 133 |
| the limit | 26 | 52 | 133 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.0 | 2.4 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.9 | 1.1 |
| the store: disk and round trips | 8.3 | 9.9 |
| sending to 90% of the hosts | 19 | 23.1 |
| the long tail | 53 | 63.4 |

What came last: the last host in 118, a probe between VMs in 15.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.6 | 135 |
| the API server has it | 1.9 | 5.3 | 135 |
| it is parsed | 2.1 | 5.5 | 135 |
| its transaction leaves | 2.5 | 6.1 | 135 |
| the store answers | 11 | 23 | 135 |
| the caller has its answer | 13 | 28 | 135 |
| relays have it: half | 11 | 24 | 135 |
| relays have it: the last | 12 | 25 | 135 |
| relays have sent it: half | 12 | 24 | 135 |
| relays have sent it: the last | 13 | 32 | 135 |
| gateways apply it: half | 19 | 91 | 135 |
| gateways apply it: the last | 21 | 99 | 135 |
| each machine's first host: half | 13 | 27 | 135 |
| hosts apply it: half | 13 | 26 | 135 |
| hosts apply it: 90% | 16 | 31 | 135 |
| hosts apply it: the last | 32 | 97 | 135 |
| machines finish: half | 14 | 28 | 135 |
| machines finish: 90% | 17 | 37 | 135 |
| machines finish: the last | 32 | 97 | 135 |
| probes between VMs: half | 23 | 41 | 135 |
| probes between VMs: the last | 36 | 114 | 135 |
| **in effect** | 41 | 114 | 135 |
| the limit | 21 | 57 | 135 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.2 | 5.1 |
| computing in the API server | 0.1 | 0.3 |
| waiting in its queue, and deciding | 0.4 | 0.8 |
| the store: disk and round trips | 8.9 | 20.3 |
| sending to 90% of the hosts | 5.4 | 12.3 |
| the long tail | 27 | 61.1 |

What came last: a probe between VMs in 92, the last host in 43.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 12 | 27 | 11,453 |
| a write: outside the server | 2.7 | 11 | 11,453 |
| a write: receive | 0.1 | 0.3 | 11,453 |
| a write: queue | 0.4 | 1.5 | 11,453 |
| a write: store | 8.3 | 17 | 11,453 |
| a write: answer | 0.1 | 0.8 | 11,453 |
| a read | 5.4 | 17 | 955 |
| a read: outside the server | 1.9 | 8.5 | 955 |
| a read: receive | 0.1 | 0.2 | 955 |
| a read: store | 3.1 | 10 | 955 |
| a read: answer | 0.1 | 0.3 | 955 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 7.0 | 33 | 4,201 |
| the pause before the slowest probe | 7.2 | 34 | 4,201 |
| the pause before the read that shows ACTIVE | 0.0 | 0.0 | 955 |
| that, and the read before it | 5.0 | 14 | 955 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 4.4 | 2.3 | 3.9 | 10.4 | 1.6 | 0.5 | 76.9 |
| 16 with gateways | 3.7 | 3.2 | 6.1 | 14.6 | 1.6 | 0.0 | 70.9 |
| 116 with hosts | 10.4 | 4.9 | 10.3 | 11.4 | 3.7 | 0.0 | 59.3 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.916 | 32.7 | 138 | 21.5 |
| gateway | 8.64 | 46.2 | 428 | 17.5 |
| host | 141 | 31.8 | 74.7 | 67 |
| relay | 2.33 | 36.8 | 157 | 12.3 |
| store | 2.39 | 33.8 | 88.3 | 12.8 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 17 | 111 (10), 93 (7) |
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 14 | 93 (10), 111 (4) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 6 | 111 (4), 93 (2) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 2 | 93 (1), 111 (1) |
| move, ended by a probe by a gateway: a slower machine: bare packets were slow too | 1 | 38 (1) |
| route, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 93 (1) |
| route, ended by the last host: a slower machine: its cores were stolen | 1 | 111 (1) |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 111: 37 hosts | 30; 98; 147 | 0 | 1; 0 | 1 of 9 | 2.1 | 3.84; 4.63 | 2.5 | 1.00 | 28 | 99.7044% | 15,433; 5,510; 6.63 |
| 93: 37 hosts | 27; 89; 148 | 0 | 0; 0 | 0 of 9 | 1.8 | 3.81; 4.80 | 2.5 | 1.00 | 19 | 99.864% | 11,130; 5,425; 5.63 |
| 45: 35 hosts | 11; 55; 90 | 0 | 0; 0 | 0 of 9 | 1.7 | 2.08; 3.78 | 3.3 | 1.00 | 9.5 | 99.9851% | 15,453; 6,214; 4.93 |
| 20: 24 hosts | 3.5; 52; 81 | 0 | 0; 1 | 1 of 9 | 2.1 | 0.65; 1.62 | 2.2 | 1.00 | 1.3 | 99.8858% | 17,224; 5,033; 5.37 |
| 38: 1 gateways | 5.7; 44; 86 | 0 | 0; 0 | 0 of 9 | 1.4 | 0.18; 0.56 | 2.3 | 1.00 | 0.0 | 100% | 29,556; 8,948; 5.65 |
| 92: 37 hosts | 3.7; 40; 89 | 0 | 0; 0 | 0 of 9 | 1.5 | 0.03; 0.12 | 2.8 | 1.00 | 0.6 | 99.9978% | 13,662; 7,067; 4.5 |
| 112: 37 hosts | 2.9; 38; 91 | 0 | 0; 0 | 0 of 9 | 1.5 | 0.01; 0.03 | 2.3 | 1.00 | 0.6 | 99.9926% | 11,476; 6,919; 4.09 |
| 126: 37 hosts | 12; 37; 67 | 0 | 0; 0 | 0 of 9 | 3.5 | 0.10; 0.28 | 4.8 | 1.00 | 1.9 | 99.9935% | 10,805; 6,567; 4.2 |
| 141: 37 hosts | 13; 36; 64 | 0 | 0; 0 | 0 of 9 | 2.2 | 2.10; 3.47 | 3.4 | 1.00 | 6.4 | 99.9955% | 10,986; 6,387; 4.25 |
| 35: 34 hosts | 12; 32; 60 | 0 | 0; 0 | 0 of 9 | 2.9 | 1.70; 2.96 | 3.3 | 1.00 | 5.9 | 99.9893% | 15,570; 6,181; 4.81 |
| 127: 37 hosts | 9.2; 31; 61 | 0 | 0; 0 | 0 of 9 | 2.5 | 1.38; 2.87 | 3.7 | 1.00 | 5.2 | 99.9947% | 14,764; 6,829; 4.86 |
| 130: 37 hosts | 2.5; 31; 93 | 0 | 0; 0 | 0 of 9 | 1.5 | 0.00; 0.02 | 1.5 | 1.00 | 0.5 | 99.9933% | 14,473; 6,747; 4.58 |

Only the twelve worst machines are kept here.
