# Where the time goes: corvale (scale 1, seed 4411, seed=4411)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 158 machines; started and loaded in 19 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 12 ms: 2,160,087 packets a second crossed between machines in 978,985 bundles. A packet waited 5.31 ms on average, and 0 bundles were lost.

INVALID: the generator ran late, by 12 ms at p99 and 2374 ms at most; lower the load, or give it more cores. That may explain 4 applied_late, 295 broken_connections, 52316 wrongly_dropped, first try 95.8895% is below 99%, tenant 818's first try 2.5917% is below 95%, standing connections' first try 97.3003% is below 99%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,199 | 61; 2,360 | 52; 1,890 | 27; 460 | 2.3; 5.1 | 3,981 from 26 s | 74; 2,857 | 48; 1,317 | 61; 2,360 |
| boot | 970 | 74; 3,229 | 68; 2,372 | 33; 535 | 2.2; 6.0 | 4,018 from 24 s | 76; 3,345 | 73; 1,275* | 74; 3,229 |
| move | 2,920 | 51; 2,023 | 41; 1,485 | 23; 426 | 2.3; 4.7 | 4,270 from 30 s | 51; 1,979 | 47; 1,317 | 51; 2,023 |
| rule | 175 | 344; 9,606 | 334; 8,110 | 105; 418 | 3.3; 23.0 | never from 41 s | 556; 1,783* | 28; 43* | 344; 9,606 |
| route | 60 | 483; 2,857* | 483; 2,539* | 121; 588* | 4.0; 4.9 | 2,857 from 23 s | 571; 2,857* | - | 483; 2,857* |
| floating_ip | 39 | 68; 1,094* | 62; 1,094* | 53; 427* | 1.3; 2.6 | 1,094 from 42 s | 77; 149* | 56; 183* | 68; 1,094* |
| group | 35 | 332; 2,033* | 332; 1,994* | 81; 429* | 4.1; 4.7 | 2,033 from 15 s | 543; 1,256* | 36; 114* | 332; 2,033* |
| edit on most hosts | 145 | 556; 2,857 | 556; 2,539 | 128; 588 | 4.3; 4.9 | 2,857 from 23 s | 556; 2,857 | - | 556; 2,857 |
| edit on fewer hosts | 125 | 165; 9,606 | 165; 8,110 | 66; 384 | 2.5; 25.0 | never from 41 s | - | 33; 114* | 165; 9,606 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 9.89 ms, and 2.11 within the control plane),
a sync of the store's disk (0.223 ms), a packet on a relay's link (3.4 µs) and a host's wake-up (22.6 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 4.2 | 970 |
| the API server has it | 2.3 | 10 | 970 |
| it is parsed | 2.4 | 10 | 970 |
| its transaction leaves | 2.8 | 11 | 970 |
| the store answers | 9.3 | 19 | 970 |
| the caller has its answer | 11 | 25 | 970 |
| relays have it: half | 9.5 | 20 | 970 |
| relays have it: the last | 12 | 29 | 970 |
| relays have sent it: half | 9.9 | 22 | 970 |
| relays have sent it: the last | 13 | 34 | 970 |
| its own host applies it | 13 | 80 | 970 |
| gateways apply it: half | 12 | 25 | 970 |
| gateways apply it: the last | 60 | 554 | 970 |
| probes between VMs: half | 37 | 310 | 970 |
| probes between VMs: the last | 60 | 2,873 | 970 |
| probes by a gateway: half | 61 | 925 | 970 |
| probes by a gateway: the last | 61 | 925 | 970 |
| the read that shows ACTIVE leaves | 24 | 257 | 970 |
| ACTIVE is read | 32 | 265 | 970 |
| **in effect** | 74 | 3,229 | 970 |
| the limit | 33 | 535 | 970 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.9 | 3.0 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.4 | 0.4 |
| the store: disk and round trips | 6.5 | 6.6 |
| sending to its host | 5.5 | 5.6 |
| probes | 83 | 84.2 |
| waiting for ACTIVE | 0.2 | 0.2 |

What came last: a probe by a gateway in 519, a probe between VMs in 444, ACTIVE in 7.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 11 | 25 | 2,920 |
| probes between VMs: half | 28 | 556 | 2,920 |
| probes between VMs: the last | 43 | 1,830 | 2,920 |
| probes by a gateway: half | 43 | 1,212 | 2,920 |
| probes by a gateway: the last | 44 | 1,227 | 2,920 |
| **in effect** | 51 | 2,023 | 2,920 |
| the limit | 23 | 426 | 2,920 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 32 | 48.2 |
| the other probes | 35 | 51.8 |
| waiting for an API call | 0.0 | 0.0 |

What came last: a probe by a gateway in 1524, a probe between VMs in 1394, an API call in 2.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 2.7* | 39 |
| the API server has it | 1.7 | 14* | 39 |
| it is parsed | 1.7 | 14* | 39 |
| its transaction leaves | 2.0 | 14* | 39 |
| the store answers | 9.0 | 21* | 39 |
| the caller has its answer | 11 | 33* | 39 |
| relays have it: half | 9.3 | 16* | 39 |
| relays have it: the last | 12 | 22* | 39 |
| relays have sent it: half | 9.5 | 16* | 39 |
| relays have sent it: the last | 13 | 22* | 39 |
| gateways apply it: half | 13 | 20* | 39 |
| gateways apply it: the last | 60 | 201* | 39 |
| probes by a gateway: half | 45 | 605* | 39 |
| probes by a gateway: the last | 68 | 1,094* | 39 |
| **in effect** | 68 | 1,094* | 39 |
| the limit | 53 | 427* | 39 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.4 | 2.4 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.3 | 0.3 |
| the store: disk and round trips | 6.7 | 6.8 |
| sending to gateways | 44 | 44.3 |
| probes | 45 | 46.0 |

What came last: a probe by a gateway in 39.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.8 | 145 |
| the API server has it | 1.9 | 9.8 | 145 |
| it is parsed | 2.0 | 9.9 | 145 |
| its transaction leaves | 2.7 | 11 | 145 |
| the store answers | 9.5 | 19 | 145 |
| the caller has its answer | 11 | 29 | 145 |
| relays have it: half | 9.9 | 24 | 145 |
| relays have it: the last | 13 | 28 | 145 |
| relays have sent it: half | 18 | 33 | 145 |
| relays have sent it: the last | 24 | 52 | 145 |
| gateways apply it: half | 20 | 76 | 145 |
| gateways apply it: the last | 70 | 251 | 145 |
| each machine's first host: half | 13 | 26 | 145 |
| hosts apply it: half | 20 | 35 | 145 |
| hosts apply it: 90% | 31 | 49 | 145 |
| hosts apply it: the last | 551 | 1,783 | 145 |
| machines finish: half | 31 | 50 | 145 |
| machines finish: 90% | 37 | 59 | 145 |
| machines finish: the last | 551 | 1,783 | 145 |
| probes between VMs: half | 31 | 125 | 145 |
| probes between VMs: the last | 59 | 2,857 | 145 |
| **in effect** | 556 | 2,857 | 145 |
| the limit | 128 | 588 | 145 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.3 | 0.4 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 0.6 | 0.1 |
| the store: disk and round trips | 6.8 | 1.2 |
| sending to 90% of the hosts | 21 | 3.8 |
| the long tail | 529 | 94.5 |

What came last: the last host in 129, a probe between VMs in 14, a cold probe in 2.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.2 | 125 |
| the API server has it | 1.8 | 5.6 | 125 |
| it is parsed | 1.9 | 5.7 | 125 |
| its transaction leaves | 2.1 | 5.9 | 125 |
| the store answers | 8.7 | 14 | 125 |
| the caller has its answer | 10 | 17 | 125 |
| relays have it: half | 9.2 | 19 | 125 |
| relays have it: the last | 11 | 25 | 125 |
| relays have sent it: half | 10 | 20 | 125 |
| relays have sent it: the last | 12 | 35 | 125 |
| gateways apply it: half | 19 | 95 | 125 |
| gateways apply it: the last | 65 | 606 | 125 |
| each machine's first host: half | 11 | 25 | 125 |
| hosts apply it: half | 12 | 25 | 125 |
| hosts apply it: 90% | 17 | 46 | 125 |
| hosts apply it: the last | 127 | 921 | 125 |
| machines finish: half | 12 | 29 | 125 |
| machines finish: 90% | 18 | 62 | 125 |
| machines finish: the last | 127 | 921 | 125 |
| probes between VMs: half | 23 | 77 | 125 |
| probes between VMs: the last | 43 | 9,606 | 125 |
| **in effect** | 165 | 9,606 | 125 |
| the limit | 66 | 384 | 125 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.1 | 1.2 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 0.2 | 0.1 |
| the store: disk and round trips | 6.7 | 3.8 |
| sending to 90% of the hosts | 8.9 | 5.0 |
| the long tail | 160 | 89.9 |

What came last: the last host in 69, a probe between VMs in 56.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 9.9 | 23 | 11,454 |
| a write: outside the server | 2.8 | 14 | 11,454 |
| a write: receive | 0.1 | 0.2 | 11,454 |
| a write: queue | 0.2 | 0.8 | 11,454 |
| a write: store | 6.4 | 12 | 11,454 |
| a write: answer | 0.1 | 0.3 | 11,454 |
| a read | 6.8 | 21 | 970 |
| a read: outside the server | 3.1 | 18 | 970 |
| a read: receive | 0.0 | 0.1 | 970 |
| a read: store | 3.0 | 8.0 | 970 |
| a read: answer | 0.1 | 0.2 | 970 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 8.4 | 429 | 4,199 |
| the pause before the slowest probe | 8.7 | 430 | 4,199 |
| the pause before the read that shows ACTIVE | 0.0 | 5.3 | 970 |
| that, and the read before it | 6.7 | 21 | 970 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 3.5 | 2.2 | 3.8 | 10.1 | 4.5 | 0.2 | 75.8 |
| 16 with gateways | 3.0 | 3.4 | 6.6 | 15.4 | 9.6 | 0.0 | 62.1 |
| 128 with hosts | 5.3 | 4.7 | 9.5 | 10.9 | 11.3 | 0.0 | 58.4 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.828 | 28.1 | 110 | 8.84 |
| gateway | 7.78 | 52.6 | 388 | 32.7 |
| host | 98.6 | 47.0 | 54.6 | 104 |
| relay | 2.11 | 40.4 | 150 | 16.2 |
| store | 1.85 | 40.9 | 76.2 | 14.4 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 13 | 49 (13) |
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 13 | 49 (13) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 6 | 49 (6) |
| boot, ended by a probe between VMs: more work: its cores were full | 2 | 49 (2) |
| move, ended by a probe between VMs: more work: its cores were full | 2 | 49 (2) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 2 | 49 (2) |
| boot, ended by a probe by a gateway: more work: its cores were full | 1 | 49 (1) |
| route, ended by a probe between VMs: more work: its cores were full | 1 | 49 (1) |
| rule, ended by a probe between VMs: more work: its cores were full | 1 | 49 (1) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 295 | 295 | 295 | 0 | 0 | 0 | 906; 1,315 | 49 (295) |
| applied_late | 4 | 4 | 4 | 0 | 0 | 0 | 663; 1,315 | 49 (4) |
| wrongly_dropped | 52,316 | 5,769 | 5,769 | 0 | 0 | 0 | 794; 1,315 | 49 (5677), 152 (92) |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 49: 31 hosts | 204; 875; 1,315 | 0 | 1469; 1577 | 9 of 9 | 2.8 | 5.85; 6.61 | 1.5 | 1.00 | 1,769 | 8.4384% | 24,097; 2,474; 30.3 |
| 152: 35 hosts | 106; 342; 508 | 0 | 369; 729 | 9 of 9 | 1.6 | 2.79; 3.97 | 4.1 | 1.00 | 70 | 38.6871% | 13,062; 3,619; 16.9 |
| 77: 1 gateways | 69; 328; 529 | 0 | 175; 360 | 9 of 9 | 1.9 | 3.24; 4.43 | 2.0 | 1.00 | 0.0 | 100% | 7,104; 2,473; 13.3 |
| 144: 35 hosts | 22; 211; 416 | 0 | 34; 86 | 9 of 9 | 2.6 | 3.89; 6.30 | 2.0 | 1.00 | 49 | 90.5316% | 10,458; 5,301; 7.87 |
| 55: 32 hosts | 20; 205; 412 | 0 | 23; 63 | 9 of 9 | 2.7 | 3.79; 6.02 | 1.8 | 1.00 | 88 | 92.5314% | 13,680; 5,210; 7.38 |
| 126: 34 hosts | 9.6; 167; 364 | 0 | 32; 21 | 9 of 9 | 1.2 | 2.05; 5.82 | 1.8 | 1.00 | 26 | 95.3295% | 10,907; 6,044; 5.69 |
| 157: 35 hosts | 10; 152; 438 | 0 | 30; 6 | 9 of 9 | 1.0 | 0.21; 1.11 | 3.0 | 1.00 | 1.7 | 96.9878% | 10,638; 6,260; 4.93 |
| 153: 35 hosts | 18; 82; 223 | 0 | 50; 39 | 5 of 9 | 1.7 | 3.70; 5.39 | 2.1 | 1.00 | 16 | 96.4307% | 13,741; 6,042; 5.43 |
| 133: 34 hosts | 16; 72; 136 | 0 | 2; 0 | 1 of 9 | 1.6 | 3.70; 5.30 | 2.0 | 1.00 | 14 | 97.6101% | 9,605; 5,719; 4.6 |
| 63: 33 hosts | 5.6; 60; 152 | 0 | 0; 0 | 0 of 9 | 1.6 | 1.52; 4.79 | 2.2 | 1.00 | 6.1 | 96.8622% | 14,724; 6,418; 4.9 |
| 86: 1 gateways | 7.2; 59; 115 | 0 | 3; 4 | 1 of 9 | 1.5 | 2.05; 4.62 | 1.4 | 1.00 | 0.0 | 100% | 5,449; 2,439; 5.32 |
| 27: 26 hosts | 12; 57; 95 | 0 | 5; 4 | 1 of 9 | 1.4 | 2.66; 3.68 | 1.5 | 1.00 | 12 | 97.5165% | 7,354; 5,019; 4.03 |

Only the twelve worst machines are kept here.
