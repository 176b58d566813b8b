# Where the time goes: corvale (scale 1, seed 1102, seed=1102)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 90 machines; started and loaded in 34.1 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

FAILED: 370 applied_late, 3591 broken_connections, 203429 wrongly_dropped, first try 98.6177% is below 99%, tenant 2938's first try 63.0653% is below 95%, 1% or more of the floating_ip changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,196 | 37; never | 31; never | 16; 8,858 | 2.3; - | never from 38 s | 48; never | 27; never | 37; never |
| boot | 937 | 50; never | 46; never | 21; 160 | 2.4; - | never from 39 s | 51; 179 | 45; never* | 50; never |
| move | 2,950 | 29; never | 22; never | 14; 11,156 | 2.1; - | never from 37 s | 29; never | 26; never | 29; never |
| rule | 179 | 56; never | 56; never | 19; 9,245 | 2.9; - | never from 39 s | 68; never* | 24; 139* | 56; never |
| route | 61 | 67; 551* | 64; 551* | 20; 382* | 3.4; 1.4 | 551 from 36 s | 70; 551* | 36; 36* | 67; 551* |
| floating_ip | 37 | 37; never* | 35; never* | 22; 75* | 1.7; - | never from 46 s | 35; 37* | 29; 41* | 37; never* |
| group | 32 | 51; 2,595* | 51; 2,595* | 17; 2,595* | 2.9; 1.0 | 2,595 from 42 s | 56; 2,595* | 21; 27* | 51; 2,595* |
| edit on most hosts | 134 | 69; never | 68; never | 20; 8,052 | 3.5; - | never from 44 s | 68; never | - | 69; never |
| edit on fewer hosts | 138 | 43; never | 43; never | 18; 7,078 | 2.4; - | never from 39 s | - | 22; 139* | 43; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 5.85 ms, and 1.64 within the control plane),
a sync of the store's disk (0.121 ms), a packet on a relay's link (4.41 µs) and a host's wake-up (25 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 3.3 | 937 |
| the API server has it | 2.8 | 7.9 | 937 |
| it is parsed | 2.9 | 8.1 | 937 |
| its transaction leaves | 3.7 | 14 | 937 |
| the store answers | 10 | 33 | 937 |
| the caller has its answer | 13 | 38 | 937 |
| relays have it: half | 10 | 29 | 937 |
| relays have it: the last | 13 | 36 | 937 |
| relays have sent it: half | 11 | 30 | 937 |
| relays have sent it: the last | 14 | 38 | 937 |
| its own host applies it | 16 | 44 | 937 |
| gateways apply it: half | 13 | 36 | 937 |
| gateways apply it: the last | 21 | 48 | 937 |
| probes between VMs: half | 32 | 92 | 937 |
| probes between VMs: the last | 46 | never | 937 |
| probes by a gateway: half | 43 | 176 | 937 |
| probes by a gateway: the last | 43 | 176 | 937 |
| the read that shows ACTIVE leaves | 23 | 64 | 937 |
| ACTIVE is read | 32 | 79 | 937 |
| **in effect** | 50 | never | 937 |
| the limit | 21 | 160 | 937 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.0 | 6.0 |
| computing in the API server | 0.1 | 0.3 |
| waiting in its queue, and deciding | 0.9 | 1.8 |
| the store: disk and round trips | 7.2 | 14.2 |
| sending to its host | 5.4 | 10.6 |
| probes | 34 | 66.4 |
| waiting for ACTIVE | 0.4 | 0.9 |

What came last: a probe between VMs in 544, a probe by a gateway in 337, ACTIVE in 56.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 12 | 36 | 2,950 |
| probes between VMs: half | 15 | 521 | 2,950 |
| probes between VMs: the last | 24 | never | 2,950 |
| probes by a gateway: half | 23 | 576 | 2,950 |
| probes by a gateway: the last | 23 | 576 | 2,950 |
| **in effect** | 29 | never | 2,950 |
| the limit | 14 | 11,156 | 2,950 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 17 | 55.7 |
| the other probes | 13 | 43.1 |
| waiting for an API call | 0.4 | 1.2 |

What came last: a probe between VMs in 1477, a probe by a gateway in 1337, an API call in 136.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 6.0* | 37 |
| the API server has it | 2.3 | 8.2* | 37 |
| it is parsed | 2.4 | 8.3* | 37 |
| its transaction leaves | 3.0 | 8.8* | 37 |
| the store answers | 9.2 | 19* | 37 |
| the caller has its answer | 11 | 21* | 37 |
| relays have it: half | 9.1 | 20* | 37 |
| relays have it: the last | 12 | 24* | 37 |
| relays have sent it: half | 9.4 | 27* | 37 |
| relays have sent it: the last | 13 | 31* | 37 |
| gateways apply it: half | 12 | 30* | 37 |
| gateways apply it: the last | 19 | 48* | 37 |
| probes by a gateway: half | 27 | 63* | 37 |
| probes by a gateway: the last | 37 | never* | 37 |
| **in effect** | 37 | never* | 37 |
| the limit | 22 | 75* | 37 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.7 | 6.8 |
| computing in the API server | 0.1 | 0.3 |
| waiting in its queue, and deciding | 0.6 | 1.5 |
| the store: disk and round trips | 6.5 | 16.5 |
| sending to gateways | 11 | 28.7 |
| probes | 18 | 46.2 |

What came last: a probe by a gateway in 37.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 3.2 | 134 |
| the API server has it | 2.8 | 11 | 134 |
| it is parsed | 2.9 | 12 | 134 |
| its transaction leaves | 4.0 | 17 | 134 |
| the store answers | 11 | 40 | 134 |
| the caller has its answer | 14 | 46 | 134 |
| relays have it: half | 12 | 42 | 134 |
| relays have it: the last | 15 | 46 | 134 |
| relays have sent it: half | 20 | 49 | 134 |
| relays have sent it: the last | 26 | 113 | 134 |
| gateways apply it: half | 23 | 55 | 134 |
| gateways apply it: the last | 30 | 68 | 134 |
| each machine's first host: half | 17 | 48 | 134 |
| hosts apply it: half | 24 | 53 | 134 |
| hosts apply it: 90% | 32 | 94 | 134 |
| hosts apply it: the last | 68 | 551 | 134 |
| machines finish: half | 33 | 103 | 134 |
| machines finish: 90% | 40 | 130 | 134 |
| machines finish: the last | 68 | 551 | 134 |
| probes between VMs: half | 29 | 66 | 134 |
| probes between VMs: the last | 44 | never | 134 |
| **in effect** | 69 | never | 134 |
| the limit | 20 | 8,052 | 134 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.4 | 3.9 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 1.1 | 1.3 |
| the store: disk and round trips | 8.6 | 9.9 |
| sending to 90% of the hosts | 22 | 25.1 |
| the long tail | 52 | 59.7 |

What came last: the last host in 106, a probe between VMs in 23, a cold probe in 5.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 3.5 | 138 |
| the API server has it | 2.2 | 7.3 | 138 |
| it is parsed | 2.3 | 7.5 | 138 |
| its transaction leaves | 2.7 | 8.5 | 138 |
| the store answers | 8.6 | 22 | 138 |
| the caller has its answer | 11 | 25 | 138 |
| relays have it: half | 8.8 | 19 | 138 |
| relays have it: the last | 12 | 31 | 138 |
| relays have sent it: half | 9.8 | 20 | 138 |
| relays have sent it: the last | 13 | 35 | 138 |
| gateways apply it: half | 17 | 96 | 138 |
| gateways apply it: the last | 25 | 101 | 138 |
| each machine's first host: half | 12 | 24 | 138 |
| hosts apply it: half | 13 | 29 | 138 |
| hosts apply it: 90% | 19 | 39 | 138 |
| hosts apply it: the last | 33 | 280 | 138 |
| machines finish: half | 14 | 29 | 138 |
| machines finish: 90% | 20 | 40 | 138 |
| machines finish: the last | 33 | 280 | 138 |
| probes between VMs: half | 18 | 37 | 138 |
| probes between VMs: the last | 33 | never | 138 |
| **in effect** | 43 | never | 138 |
| the limit | 18 | 7,078 | 138 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.5 | 5.5 |
| computing in the API server | 0.1 | 0.3 |
| waiting in its queue, and deciding | 0.4 | 0.8 |
| the store: disk and round trips | 6.1 | 13.2 |
| sending to 90% of the hosts | 10 | 22.2 |
| the long tail | 27 | 58.1 |

What came last: a probe between VMs in 86, the last host in 52.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 10 | 31 | 11,450 |
| a write: outside the server | 3.5 | 13 | 11,450 |
| a write: receive | 0.1 | 0.3 | 11,450 |
| a write: queue | 0.4 | 2.7 | 11,450 |
| a write: store | 5.6 | 21 | 11,450 |
| a write: answer | 0.1 | 1.2 | 11,450 |
| a read | 7.9 | 31 | 937 |
| a read: outside the server | 3.8 | 15 | 937 |
| a read: receive | 0.1 | 0.4 | 937 |
| a read: store | 3.4 | 18 | 937 |
| a read: answer | 0.1 | 0.9 | 937 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 5.2 | 37 | 4,196 |
| the pause before the slowest probe | 5.9 | 4,458 | 4,196 |
| the pause before the read that shows ACTIVE | 0.0 | 0.1 | 937 |
| that, and the read before it | 6.2 | 20 | 937 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 4.9 | 2.7 | 0.7 | 13.4 | 4.8 | 0.2 | 73.3 |
| 16 with gateways | 3.0 | 2.8 | 0.1 | 18.4 | 5.0 | 0.0 | 70.7 |
| 60 with hosts | 8.8 | 8.2 | 6.1 | 17.6 | 12.4 | 0.0 | 46.8 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.92 | 30.9 | 59.6 | 7.42 |
| gateway | 7.03 | 48.6 | 345 | 25.5 |
| host | 80.5 | 48.3 | 42 | 133 |
| relay | 1.97 | 36.0 | 142 | 21.8 |
| store | 1.35 | 39.3 | 55.5 | 17.7 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 32 | 86 (32) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 3 | 86 (3) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 3 | 86 (3) |
| move, ended by a probe by a gateway: waiting for others, on sound machines | 2 | |
| boot, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 3,591 | 3,581 | 3,580 | 0 | 1 | 0 | 19,722; 19,722 | 86 (3580) |
| applied_late | 370 | 366 | 366 | 0 | 0 | 0 | 14,527; 19,722 | 86 (366) |
| wrongly_dropped | 203,429 | 113,960 | 113,960 | 0 | 0 | 0 | 16,387; 19,722 | 86 (113960) |

- `broken_connections` while bare packets passed, from 57.798 to 67.799 s: host-1876 on machine 43, host-3009 on machine 30

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|
| 86: 77 hosts | 14; 16,669; 19,722 | 1521 | 2.51; 4.43 | 3.6 | 0.90 | 27 | 64.1463% |
| 58: 65 hosts | 11; 108; 587 | 0 | 2.85; 4.23 | 3.0 | 0.75 | 8.4 | 96.6018% |
| 75: 47 hosts | 3.1; 84; 265 | 0 | 1.55; 4.84 | 2.4 | 0.54 | 7.9 | 98.3279% |
| 64: 46 hosts | 5.1; 62; 200 | 0 | 1.99; 4.50 | 2.5 | 0.53 | 6.8 | 99.4364% |
| 52: 69 hosts | 5.4; 50; 320 | 181 | 1.98; 4.36 | 3.2 | 0.80 | 5.8 | 99.0713% |
| 25: 74 hosts | 4.1; 43; 99 | 0 | 1.10; 4.27 | 2.9 | 0.86 | 3.9 | 99.3292% |
| 69: 78 hosts | 5.5; 39; 125 | 0 | 1.07; 3.07 | 3.8 | 0.92 | 3.9 | 98.7527% |
| 80: 81 hosts | 7.3; 37; 123 | 0 | 1.13; 3.34 | 3.6 | 0.97 | 4.7 | 99.3106% |
| 81: 72 hosts | 6.4; 34; 58 | 0 | 1.22; 3.86 | 3.5 | 0.84 | 4.0 | 99.2209% |
| 47: 1 gateways | 7.5; 32; 70 | 0 | 1.45; 3.25 | 1.9 | 1.00 | 0.0 | 100% |
