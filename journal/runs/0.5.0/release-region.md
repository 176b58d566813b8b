# Where the time goes: region (scale 1, seed 1, traffic.connections_per_s=25000, duration_s=28, event.0.at_s=16)

12,000 hosts, 16 gateways, 400,000 VMs, 16,000 networks, 141 machines; started and loaded in 88.7 s, measured for 28 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 2 ms: 1,290,864 packets a second crossed between machines in 1,083,197 bundles. A packet waited 0.241 ms on average, and 0 bundles were lost.

FAILED: 1% or more of the floating_ip changes were refused or never took effect, 1% or more of the rule changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 3,148 | 920; 4,715 | 916; 4,308 | 38; 118 | 24.3; 39.8 | never from 7 s | 1,645; 4,813 | 239; 316* | 920; 4,715 |
| boot | 2,835 | 1,114; 4,717 | 1,097; 4,319 | 38; 122 | 29.6; 38.8 | never from 7 s | 1,760; 4,848 | 239; 316* | 1,114; 4,717 |
| move | 99 | 146; 674* | 146; 674* | 32; 80* | 4.5; 8.4 | 674 from 7 s | 188; 674* | - | 146; 674* |
| rule | 120 | 291; 1,197 | 291; 1,197 | 49; 100 | 5.9; 12.0 | never from 7 s | 291; never* | - | 291; 1,197 |
| route | 10 | 342; 690* | 342; 690* | 44; 63* | 7.8; 10.9 | 690 from 17 s | 590; 690* | - | 342; 690* |
| floating_ip | 13 | 111; never* | 100; never* | 37; 60* | 3.0; - | never from 7 s | 168; never* | - | 111; never* |
| group | 71 | 278; 1,263* | 278; 1,263* | 49; 104* | 5.7; 12.2 | 1,263 from 8 s | 349; 789* | - | 278; 1,263* |
| edit on most hosts | 160 | 297; 1,263 | 297; 1,263 | 49; 100 | 6.1; 12.7 | 1,263 from 8 s | 300; 1,197 | - | 297; 1,263 |
| edit on fewer hosts | 41 | 242; never* | 242; never* | 50; 116* | 4.9; - | never from 7 s | never; never* | - | 242; never* |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 3.87 ms, and 10.7 within the control plane),
a sync of the store's disk (0.205 ms), a packet on a relay's link (1.64 µs) and a host's wake-up (25.4 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 16 | 2,225 | 2,651 |
| the API server has it | 363 | 2,878 | 2,563 |
| it is parsed | 363 | 2,878 | 2,563 |
| its transaction leaves | 599 | 3,123 | 2,563 |
| the store answers | 660 | 3,177 | 2,563 |
| the caller has its answer | 914 | 4,112 | 2,563 |
| relays have it: half | 781 | 4,054 | 2,563 |
| relays have it: the last | 806 | 4,070 | 2,563 |
| relays have sent it: half | 892 | 4,095 | 2,563 |
| relays have sent it: the last | 1,133 | 4,255 | 2,563 |
| its own host applies it | 800 | 4,067 | 2,563 |
| gateways apply it: half | 797 | 4,064 | 2,563 |
| gateways apply it: the last | 844 | 4,077 | 2,563 |
| probes between VMs: half | 1,006 | 4,435 | 2,563 |
| probes between VMs: the last | 1,029 | 4,605 | 2,563 |
| probes by a gateway: half | 1,024 | 4,596 | 2,563 |
| probes by a gateway: the last | 1,024 | 4,596 | 2,563 |
| the read that shows ACTIVE leaves | 945 | 4,168 | 2,563 |
| ACTIVE is read | 1,104 | 4,247 | 2,563 |
| **in effect** | 1,114 | 4,717 | 2,835 |
| the limit | 38 | 122 | 2,835 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 230 | 35.0 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 92 | 14.0 |
| the store: disk and round trips | 49 | 7.5 |
| sending to its host | 112 | 17.0 |
| probes | 133 | 20.2 |
| waiting for ACTIVE | 41 | 6.2 |

What came last: ACTIVE in 1704, a probe between VMs in 478, a probe by a gateway in 381, a refusal in 272.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 140 | 674* | 99 |
| probes between VMs: half | 8.8 | 291* | 99 |
| probes between VMs: the last | 15 | 444* | 99 |
| probes by a gateway: half | 14 | 289* | 99 |
| probes by a gateway: the last | 15 | 289* | 99 |
| **in effect** | 146 | 674* | 99 |
| the limit | 32 | 80* | 99 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 17 | 13.1 |
| the other probes | 13 | 9.9 |
| waiting for an API call | 101 | 77.0 |

What came last: an API call in 93, a probe between VMs in 4, a probe by a gateway in 2.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.8 | 13* | 13 |
| the API server has it | 20 | 46* | 12 |
| it is parsed | 20 | 46* | 12 |
| its transaction leaves | 27 | 158* | 12 |
| the store answers | 63 | 300* | 12 |
| the caller has its answer | 78 | 314* | 12 |
| relays have it: half | 69 | 311* | 12 |
| relays have it: the last | 81 | 317* | 12 |
| relays have sent it: half | 82 | 316* | 12 |
| relays have sent it: the last | 113 | 609* | 12 |
| gateways apply it: half | 78 | 320* | 12 |
| gateways apply it: the last | 96 | 328* | 12 |
| probes by a gateway: half | 86 | 336* | 12 |
| probes by a gateway: the last | 107 | 375* | 12 |
| **in effect** | 111 | never* | 13 |
| the limit | 37 | 60* | 13 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 24 | 20.7 |
| computing in the API server | 0.0 | 0.0 |
| waiting in its queue, and deciding | 14 | 12.2 |
| the store: disk and round trips | 36 | 31.7 |
| sending to gateways | 25 | 22.1 |
| probes | 15 | 13.2 |

What came last: a probe by a gateway in 12, a refusal in 1.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 3.0 | 138 | 160 |
| the API server has it | 24 | 198 | 160 |
| it is parsed | 24 | 199 | 160 |
| its transaction leaves | 56 | 400 | 160 |
| the store answers | 102 | 486 | 160 |
| the caller has its answer | 119 | 522 | 160 |
| relays have it: half | 95 | 477 | 160 |
| relays have it: the last | 107 | 497 | 160 |
| relays have sent it: half | 100 | 485 | 160 |
| relays have sent it: the last | 147 | 1,140 | 160 |
| gateways apply it: half | 101 | 486 | 160 |
| gateways apply it: the last | 119 | 511 | 160 |
| each machine's first host: half | 94 | 479 | 160 |
| hosts apply it: half | 126 | 525 | 160 |
| hosts apply it: 90% | 153 | 576 | 160 |
| hosts apply it: the last | 297 | 1,263 | 160 |
| machines finish: half | 178 | 706 | 160 |
| machines finish: 90% | 197 | 882 | 160 |
| machines finish: the last | 297 | 1,263 | 160 |
| probes between VMs: half | 128 | 517 | 160 |
| probes between VMs: the last | 180 | 592 | 160 |
| **in effect** | 297 | 1,263 | 160 |
| the limit | 49 | 100 | 160 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 29 | 10.4 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 26 | 9.2 |
| the store: disk and round trips | 42 | 15.2 |
| sending to 90% of the hosts | 54 | 19.7 |
| the long tail | 126 | 45.4 |

What came last: the last host in 158, a probe between VMs in 2.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 2.7 | 105* | 41 |
| the API server has it | 22 | 256* | 40 |
| it is parsed | 22 | 256* | 40 |
| its transaction leaves | 37 | 256* | 40 |
| the store answers | 74 | 278* | 40 |
| the caller has its answer | 93 | 431* | 40 |
| relays have it: half | 73 | 379* | 40 |
| relays have it: the last | 87 | 387* | 40 |
| relays have sent it: half | 87 | 441* | 40 |
| relays have sent it: the last | 120 | 1,073* | 40 |
| gateways apply it: half | 75 | 388* | 40 |
| gateways apply it: the last | 89 | 409* | 40 |
| each machine's first host: half | 75 | 382* | 40 |
| hosts apply it: half | 101 | 420* | 40 |
| hosts apply it: 90% | 128 | 479* | 40 |
| hosts apply it: the last | 242 | 926* | 40 |
| machines finish: half | 138 | 508* | 40 |
| machines finish: 90% | 149 | 648* | 40 |
| machines finish: the last | 242 | 926* | 40 |
| probes between VMs: half | 101 | 441* | 40 |
| probes between VMs: the last | 131 | 533* | 40 |
| **in effect** | 242 | never* | 41 |
| the limit | 50 | 116* | 41 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 22 | 10.5 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 15 | 7.4 |
| the store: disk and round trips | 33 | 15.9 |
| sending to 90% of the hosts | 40 | 19.3 |
| the long tail | 98 | 46.9 |

What came last: the last host in 38, a probe between VMs in 2, a refusal in 1.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 158 | 2,370 | 74,256 |
| a write: outside the server | 63 | 2,054 | 74,256 |
| a write: receive | 0.0 | 0.3 | 74,256 |
| a write: queue | 40 | 475 | 74,256 |
| a write: store | 43 | 320 | 74,256 |
| a write: answer | 1.5 | 25 | 74,256 |
| a read | 78 | 311 | 2,573 |
| a read: outside the server | 38 | 251 | 2,573 |
| a read: receive | 0.0 | 0.2 | 2,573 |
| a read: store | 32 | 164 | 2,573 |
| a read: answer | 0.1 | 0.5 | 2,573 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 0.0 | 433 | 3,148 |
| the pause before the slowest probe | 8.1 | 474 | 2,874 |
| the pause before the read that shows ACTIVE | 0.0 | 232 | 2,573 |
| that, and the read before it | 0.0 | 307 | 2,573 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 30 with control | 9.1 | 4.4 | 8.6 | 18.5 | 8.0 | 0.2 | 51.2 |
| 16 with gateways | 1.5 | 1.4 | 3.7 | 11.2 | 5.0 | 0.0 | 77.2 |
| 95 with hosts | 12.1 | 5.1 | 6.8 | 10.9 | 7.8 | 0.0 | 57.3 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 3.99 | 22.1 | 223 | 111 |
| gateway | 3.68 | 48.0 | 105 | 8.64 |
| host | 130 | 29.9 | 156 | 227 |
| relay | 15.6 | 37.6 | 436 | 80.6 |
| store | 4.51 | 23.3 | 168 | 79 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a refusal: waiting for the write, on sound machines | 31 | |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 74: 131 hosts | 4.6; 153; 266 | 0 | 6; 12 | 11 of 12 | 2.5 | 2.34; 4.85 | 2.6 | 1.00 | 49 | 95.9336% | 6,869; 4,956; 1.16 |
| 83: 132 hosts | 31; 135; 221 | 0 | 3; 7 | 7 of 12 | 2.5 | 4.82; 5.37 | 2.0 | 1.00 | 53 | 85.743% | 6,958; 3,892; 2.63 |
| 0: | 17; 76; 151 | 0 | 0; 0 | 0 of 12 | 0.0 | 2.94; 3.60 | 1.8 | 1.00 | 0.0 | 100% | 17,665; 7,639; 0.66 |
| 7: relay-1 | 8.6; 67; 111 | 0 | 0; 0 | 0 of 12 | 2.1 | 1.17; 3.54 | 2.2 | 1.00 | 0.0 | 100% | 18,082; 15,212; 0.361 |
| 48: 128 hosts | 5.5; 61; 114 | 0 | 0; 0 | 0 of 12 | 2.2 | 2.68; 4.77 | 2.5 | 1.00 | 15 | 99.553% | 6,412; 4,731; 0.592 |
| 28: relay-22 | 13; 51; 97 | 0 | 0; 0 | 0 of 12 | 2.4 | 2.10; 3.17 | 2.0 | 1.00 | 0.0 | 100% | 16,556; 12,883; 0.556 |
| 37: 104 hosts | 5.0; 47; 75 | 0 | 0; 0 | 0 of 12 | 2.7 | 1.85; 3.76 | 3.0 | 1.00 | 11 | 99.6994% | 9,009; 6,355; 0.891 |
| 112: 132 hosts | 4.6; 35; 83 | 0 | 0; 0 | 0 of 12 | 2.7 | 2.25; 4.28 | 2.8 | 1.00 | 6.5 | 99.8767% | 6,994; 5,427; 0.368 |
| 8: relay-2 | 6.6; 33; 58 | 0 | 0; 0 | 0 of 12 | 1.9 | 0.21; 0.64 | 2.5 | 1.00 | 0.0 | 100% | 20,884; 18,496; 0.169 |
| 40: 120 hosts | 4.4; 33; 65 | 0 | 0; 0 | 0 of 12 | 2.3 | 2.25; 4.33 | 2.6 | 1.00 | 8.2 | 98.4764% | 6,568; 5,027; 0.497 |
| 24: relay-18 | 6.2; 31; 49 | 0 | 0; 0 | 0 of 12 | 2.4 | 0.28; 0.95 | 2.4 | 1.00 | 0.0 | 100% | 20,798; 18,284; 0.21 |
| 17: relay-11 | 7.9; 30; 102 | 0 | 1; 0 | 1 of 12 | 2.0 | 0.73; 1.65 | 2.5 | 1.00 | 0.0 | 100% | 20,757; 17,660; 0.292 |

Only the twelve worst machines are kept here.
