# Where the time goes: corvale (scale 1, seed 4414, seed=4414)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 141 machines; started and loaded in 16.2 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 12 ms: 2,105,135 packets a second crossed between machines in 929,319 bundles. A packet waited 4.78 ms on average, and 0 bundles were lost.

FAILED: tenant 1015's first try 92.0413% is below 95%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,196 | 48; 207 | 40; 181 | 22; 89 | 2.1; 2.3 | 382 from 0 s | 53; 195 | 42; 191 | 48; 207 |
| boot | 955 | 55; 207 | 50; 195 | 28; 91 | 1.9; 2.3 | 242 from 24 s | 54; 207 | 55; 209* | 55; 207 |
| move | 2,929 | 44; 210 | 35; 170 | 20; 89 | 2.2; 2.4 | 422 from 0 s | 45; 155 | 42; 177 | 44; 210 |
| rule | 178 | 55; 254 | 54; 254 | 23; 80 | 2.4; 3.2 | 333 from 1 s | 76; 178* | 29; 52* | 55; 254 |
| route | 60 | 74; 176* | 74; 176* | 26; 85* | 2.9; 2.1 | 176 from 3 s | 86; 176* | 20; 20* | 74; 176* |
| floating_ip | 42 | 56; 189* | 55; 189* | 40; 68* | 1.4; 2.8 | 189 from 0 s | 59; 93* | 48; 61* | 56; 189* |
| group | 32 | 44; 321* | 44; 321* | 22; 106* | 2.0; 3.0 | 321 from 1 s | 56; 88* | 26; 135* | 44; 321* |
| edit on most hosts | 145 | 76; 176 | 76; 176 | 28; 85 | 2.7; 2.1 | 178 from 20 s | 79; 176 | - | 76; 176 |
| edit on fewer hosts | 125 | 37; 321 | 36; 321 | 20; 80 | 1.8; 4.0 | 333 from 1 s | - | 27; 135* | 37; 321 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 9.31 ms, and 2.23 within the control plane),
a sync of the store's disk (0.174 ms), a packet on a relay's link (6.78 µs) and a host's wake-up (22.3 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.1 | 955 |
| the API server has it | 1.5 | 4.4 | 955 |
| it is parsed | 1.6 | 4.5 | 955 |
| its transaction leaves | 1.9 | 5.2 | 955 |
| the store answers | 7.5 | 16 | 955 |
| the caller has its answer | 8.8 | 17 | 955 |
| relays have it: half | 7.9 | 17 | 955 |
| relays have it: the last | 9.5 | 22 | 955 |
| relays have sent it: half | 8.3 | 20 | 955 |
| relays have sent it: the last | 10 | 26 | 955 |
| its own host applies it | 11 | 42 | 955 |
| gateways apply it: half | 10 | 21 | 955 |
| gateways apply it: the last | 13 | 33 | 955 |
| probes between VMs: half | 31 | 94 | 955 |
| probes between VMs: the last | 45 | 195 | 955 |
| probes by a gateway: half | 52 | 156 | 955 |
| probes by a gateway: the last | 52 | 156 | 955 |
| the read that shows ACTIVE leaves | 19 | 68 | 955 |
| ACTIVE is read | 24 | 73 | 955 |
| **in effect** | 55 | 207 | 955 |
| the limit | 28 | 91 | 955 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.8 | 3.2 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.4 | 0.7 |
| the store: disk and round trips | 5.8 | 10.2 |
| sending to its host | 3.9 | 7.0 |
| probes | 44 | 78.8 |
| waiting for ACTIVE | 0.0 | 0.0 |

What came last: a probe by a gateway in 607, a probe between VMs in 346, ACTIVE in 2.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 10 | 27 | 2,929 |
| probes between VMs: half | 27 | 100 | 2,929 |
| probes between VMs: the last | 39 | 201 | 2,929 |
| probes by a gateway: half | 40 | 142 | 2,929 |
| probes by a gateway: the last | 41 | 142 | 2,929 |
| **in effect** | 44 | 210 | 2,929 |
| the limit | 20 | 89 | 2,929 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 28 | 62.0 |
| the other probes | 17 | 38.0 |
| waiting for an API call | 0.0 | 0.0 |

What came last: a probe by a gateway in 1577, a probe between VMs in 1350, an API call in 2.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.7* | 42 |
| the API server has it | 1.5 | 4.2* | 42 |
| it is parsed | 1.6 | 4.3* | 42 |
| its transaction leaves | 2.0 | 4.7* | 42 |
| the store answers | 8.3 | 16* | 42 |
| the caller has its answer | 10.0 | 17* | 42 |
| relays have it: half | 8.4 | 16* | 42 |
| relays have it: the last | 9.9 | 20* | 42 |
| relays have sent it: half | 8.7 | 17* | 42 |
| relays have sent it: the last | 10 | 20* | 42 |
| gateways apply it: half | 11 | 19* | 42 |
| gateways apply it: the last | 15 | 41* | 42 |
| probes by a gateway: half | 41 | 52* | 42 |
| probes by a gateway: the last | 56 | 189* | 42 |
| **in effect** | 56 | 189* | 42 |
| the limit | 40 | 68* | 42 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 3.1 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.3 | 0.6 |
| the store: disk and round trips | 6.5 | 11.1 |
| sending to gateways | 6.9 | 11.7 |
| probes | 43 | 73.4 |

What came last: a probe by a gateway in 42.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 0.7 | 145 |
| the API server has it | 1.7 | 4.2 | 145 |
| it is parsed | 1.8 | 4.3 | 145 |
| its transaction leaves | 2.4 | 11 | 145 |
| the store answers | 8.8 | 21 | 145 |
| the caller has its answer | 10 | 23 | 145 |
| relays have it: half | 9.3 | 29 | 145 |
| relays have it: the last | 11 | 34 | 145 |
| relays have sent it: half | 18 | 36 | 145 |
| relays have sent it: the last | 24 | 62 | 145 |
| gateways apply it: half | 20 | 54 | 145 |
| gateways apply it: the last | 26 | 56 | 145 |
| each machine's first host: half | 12 | 32 | 145 |
| hosts apply it: half | 19 | 39 | 145 |
| hosts apply it: 90% | 27 | 53 | 145 |
| hosts apply it: the last | 72 | 176 | 145 |
| machines finish: half | 28 | 63 | 145 |
| machines finish: 90% | 32 | 67 | 145 |
| machines finish: the last | 72 | 176 | 145 |
| probes between VMs: half | 30 | 54 | 145 |
| probes between VMs: the last | 45 | 173 | 145 |
| **in effect** | 76 | 176 | 145 |
| the limit | 28 | 85 | 145 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.8 | 2.4 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.6 | 0.7 |
| the store: disk and round trips | 6.5 | 8.6 |
| sending to 90% of the hosts | 19 | 25.1 |
| the long tail | 48 | 63.1 |

What came last: the last host in 117, a probe between VMs in 28.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.7 | 125 |
| the API server has it | 1.7 | 3.8 | 125 |
| it is parsed | 1.8 | 4.6 | 125 |
| its transaction leaves | 2.1 | 4.9 | 125 |
| the store answers | 8.3 | 32 | 125 |
| the caller has its answer | 9.9 | 34 | 125 |
| relays have it: half | 8.6 | 30 | 125 |
| relays have it: the last | 10 | 31 | 125 |
| relays have sent it: half | 9.2 | 32 | 125 |
| relays have sent it: the last | 11 | 33 | 125 |
| gateways apply it: half | 16 | 102 | 125 |
| gateways apply it: the last | 23 | 116 | 125 |
| each machine's first host: half | 10 | 32 | 125 |
| hosts apply it: half | 11 | 34 | 125 |
| hosts apply it: 90% | 15 | 40 | 125 |
| hosts apply it: the last | 27 | 149 | 125 |
| machines finish: half | 11 | 34 | 125 |
| machines finish: 90% | 16 | 40 | 125 |
| machines finish: the last | 27 | 149 | 125 |
| probes between VMs: half | 22 | 49 | 125 |
| probes between VMs: the last | 32 | 321 | 125 |
| **in effect** | 37 | 321 | 125 |
| the limit | 20 | 80 | 125 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.0 | 5.1 |
| computing in the API server | 0.2 | 0.4 |
| waiting in its queue, and deciding | 0.3 | 0.7 |
| the store: disk and round trips | 6.5 | 17.0 |
| sending to 90% of the hosts | 7.4 | 19.2 |
| the long tail | 22 | 57.6 |

What came last: a probe between VMs in 92, the last host in 33.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 9.2 | 22 | 11,452 |
| a write: outside the server | 2.6 | 8.7 | 11,452 |
| a write: receive | 0.1 | 0.2 | 11,452 |
| a write: queue | 0.2 | 0.8 | 11,452 |
| a write: store | 5.9 | 17 | 11,452 |
| a write: answer | 0.1 | 0.3 | 11,452 |
| a read | 4.9 | 12 | 956 |
| a read: outside the server | 2.1 | 7.1 | 956 |
| a read: receive | 0.0 | 0.1 | 956 |
| a read: store | 2.5 | 8.3 | 956 |
| a read: answer | 0.1 | 0.2 | 956 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 7.5 | 42 | 4,196 |
| the pause before the slowest probe | 7.7 | 44 | 4,196 |
| the pause before the read that shows ACTIVE | 0.0 | 0.0 | 956 |
| that, and the read before it | 5.0 | 12 | 956 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 3.2 | 2.1 | 3.7 | 10.0 | 4.1 | 0.1 | 76.8 |
| 16 with gateways | 2.7 | 3.1 | 6.1 | 14.8 | 3.3 | 0.0 | 70.0 |
| 111 with hosts | 5.8 | 5.0 | 10.2 | 11.1 | 9.1 | 0.0 | 58.9 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.68 | 31.0 | 96.1 | 5.87 |
| gateway | 6.98 | 54.3 | 305 | 17.2 |
| host | 92.1 | 46.3 | 50 | 69.6 |
| relay | 2.04 | 42.4 | 146 | 16.3 |
| store | 1.72 | 41.3 | 69 | 9.83 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 22 | 110 (16), 107 (6) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 9 | 110 (8), 124 (1) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 6 | 100 (4), 17 (2) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 100 (1) |
| group, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 110 (1) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 110 (1) |
| rule, ended by the last host: a slower machine: its cores were stolen | 1 | 110 (1) |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 110: 39 hosts | 15; 192; 310 | 0 | 30; 64 | 12 of 12 | 1.6 | 3.34; 5.86 | 2.4 | 1.00 | 45 | 94.2857% | 17,264; 6,250; 7.21 |
| 107: 39 hosts | 11; 85; 184 | 0 | 1; 1 | 2 of 12 | 1.6 | 2.14; 5.43 | 2.7 | 1.00 | 17 | 99.7336% | 15,016; 6,473; 5.42 |
| 100: 39 hosts | 18; 81; 147 | 0 | 0; 0 | 0 of 12 | 2.1 | 1.92; 3.57 | 3.9 | 1.00 | 17 | 99.693% | 15,531; 6,380; 5.78 |
| 17: 30 hosts | 12; 71; 167 | 0 | 0; 1 | 1 of 12 | 2.1 | 2.19; 3.91 | 1.6 | 1.00 | 14 | 99.7391% | 8,919; 5,143; 4.41 |
| 124: 40 hosts | 13; 58; 158 | 0 | 0; 0 | 0 of 12 | 1.5 | 2.96; 4.74 | 2.7 | 1.00 | 10 | 99.6776% | 15,812; 6,951; 5.09 |
| 56: 37 hosts | 9.5; 55; 118 | 0 | 0; 0 | 0 of 12 | 1.3 | 1.07; 3.15 | 2.8 | 1.00 | 7.3 | 99.9091% | 12,135; 6,349; 4.57 |
| 121: 40 hosts | 9.2; 44; 99 | 0 | 0; 0 | 0 of 12 | 1.8 | 1.35; 4.28 | 2.6 | 1.00 | 5.9 | 99.8072% | 15,571; 7,067; 4.83 |
| 23: 30 hosts | 4.6; 43; 97 | 0 | 0; 0 | 0 of 12 | 1.3 | 1.10; 3.68 | 1.9 | 1.00 | 7.0 | 99.875% | 8,502; 5,305; 3.69 |
| 48: 36 hosts | 6.5; 42; 95 | 0 | 0; 0 | 0 of 12 | 0.9 | 2.06; 4.64 | 2.4 | 1.00 | 6.1 | 99.8299% | 16,952; 6,462; 4.93 |
| 73: 38 hosts | 8.6; 41; 116 | 0 | 0; 0 | 0 of 12 | 1.2 | 2.34; 4.77 | 2.3 | 1.00 | 6.5 | 99.9412% | 11,781; 6,649; 4.47 |
| 50: 36 hosts | 6.4; 39; 78 | 0 | 0; 0 | 0 of 12 | 1.6 | 1.72; 4.15 | 2.6 | 1.00 | 4.5 | 99.8375% | 11,968; 6,457; 4.4 |
| 40: 33 hosts | 5.4; 39; 93 | 0 | 5; 3 | 1 of 12 | 1.2 | 0.83; 4.38 | 2.8 | 1.00 | 5.2 | 99.9054% | 16,812; 5,956; 5.02 |

Only the twelve worst machines are kept here.
