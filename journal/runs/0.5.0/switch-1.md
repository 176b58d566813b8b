# Where the time goes: corvale (scale 1, seed 2101, seed=2101)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 92 machines; started and loaded in 22 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 8 ms: 2,128,999 packets a second crossed between machines in 654,364 bundles. A packet waited 4.15 ms on average, and 0 bundles were lost.

INVALID: the generator ran late, by 12 ms at p99 and 1652 ms at most; lower the load, or give it more cores. That may explain 15 applied_late, 512 broken_connections, 27221 wrongly_dropped, first try 96.4425% is below 99%, tenant 1991's first try 30.2489% is below 95%, standing connections' first try 97.4755% is below 99%, 1% or more of the floating_ip changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,201 | 67; 2,296 | 55; 1,944 | 29; 443 | 2.3; 5.2 | 3,977 from 46 s | 80; 2,324 | 46; 2,376 | 67; 2,296 |
| boot | 948 | 83; 2,263 | 77; 1,944 | 36; 408 | 2.3; 5.6 | 6,043 from 21 s | 81; 2,263 | 64; 2,092* | 83; 2,263 |
| move | 2,942 | 56; 2,268 | 43; 1,808 | 24; 475 | 2.3; 4.8 | 3,048 from 45 s | 63; 2,760 | 47; 2,376 | 56; 2,268 |
| rule | 177 | 362; 2,459 | 362; 2,111 | 56; 386 | 6.5; 6.4 | 5,759 from 39 s | 675; 2,459* | 30; 309* | 362; 2,459 |
| route | 59 | 611; never* | 611; never* | 66; 303* | 9.2; - | never from 29 s | 677; 9,130* | 83; 197* | 611; never* |
| floating_ip | 42 | 68; never* | 66; never* | 39; 188* | 1.8; - | never from 60 s | 119; 355* | 48; 55* | 68; never* |
| group | 33 | 96; 2,296* | 93; 2,296* | 32; 386* | 3.0; 5.9 | 2,296 from 40 s | 146; 292* | 23; 27* | 96; 2,296* |
| edit on most hosts | 141 | 675; 2,459 | 675; 2,111 | 67; 303 | 10.1; 8.1 | 9,130 from 46 s | 675; 2,459 | - | 675; 2,459 |
| edit on fewer hosts | 128 | 94; never | 93; never | 37; 386 | 2.6; - | never from 29 s | - | 27; 309* | 94; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 10.4 ms, and 2.56 within the control plane),
a sync of the store's disk (0.219 ms), a packet on a relay's link (5.66 µs) and a host's wake-up (24.7 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.3 | 948 |
| the API server has it | 1.8 | 8.9 | 948 |
| it is parsed | 1.9 | 9.0 | 948 |
| its transaction leaves | 2.4 | 9.4 | 948 |
| the store answers | 11 | 23 | 948 |
| the caller has its answer | 12 | 28 | 948 |
| relays have it: half | 11 | 24 | 948 |
| relays have it: the last | 17 | 67 | 948 |
| relays have sent it: half | 12 | 29 | 948 |
| relays have sent it: the last | 18 | 188 | 948 |
| its own host applies it | 16 | 172 | 948 |
| gateways apply it: half | 14 | 28 | 948 |
| gateways apply it: the last | 24 | 66 | 948 |
| probes between VMs: half | 35 | 474 | 948 |
| probes between VMs: the last | 69 | 1,992 | 948 |
| probes by a gateway: half | 57 | 1,014 | 948 |
| probes by a gateway: the last | 57 | 1,014 | 948 |
| the read that shows ACTIVE leaves | 23 | 304 | 948 |
| ACTIVE is read | 31 | 313 | 948 |
| **in effect** | 83 | 2,263 | 948 |
| the limit | 36 | 408 | 948 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.3 | 2.1 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.5 | 0.5 |
| the store: disk and round trips | 8.6 | 7.9 |
| sending to its host | 7.9 | 7.2 |
| probes | 90 | 82.0 |
| waiting for ACTIVE | 0.3 | 0.2 |

What came last: a probe between VMs in 504, a probe by a gateway in 431, ACTIVE in 13.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 13 | 39 | 2,942 |
| probes between VMs: half | 25 | 555 | 2,942 |
| probes between VMs: the last | 45 | 2,226 | 2,942 |
| probes by a gateway: half | 40 | 933 | 2,942 |
| probes by a gateway: the last | 41 | 933 | 2,942 |
| **in effect** | 56 | 2,268 | 2,942 |
| the limit | 24 | 475 | 2,942 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 34 | 45.5 |
| the other probes | 41 | 54.3 |
| waiting for an API call | 0.2 | 0.2 |

What came last: a probe by a gateway in 1512, a probe between VMs in 1411, an API call in 19.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.8* | 42 |
| the API server has it | 1.8 | 9.0* | 42 |
| it is parsed | 1.9 | 9.0* | 42 |
| its transaction leaves | 2.2 | 9.4* | 42 |
| the store answers | 11 | 20* | 42 |
| the caller has its answer | 12 | 28* | 42 |
| relays have it: half | 11 | 16* | 42 |
| relays have it: the last | 15 | 36* | 42 |
| relays have sent it: half | 11 | 16* | 42 |
| relays have sent it: the last | 16 | 62* | 42 |
| gateways apply it: half | 13 | 20* | 42 |
| gateways apply it: the last | 21 | 54* | 42 |
| probes by a gateway: half | 41 | 3,750* | 42 |
| probes by a gateway: the last | 68 | never* | 42 |
| **in effect** | 68 | never* | 42 |
| the limit | 39 | 188* | 42 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.1 | 2.4 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.4 | 0.4 |
| the store: disk and round trips | 8.3 | 9.4 |
| sending to gateways | 14 | 15.9 |
| probes | 63 | 71.7 |

What came last: a probe by a gateway in 42.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 9.4 | 141 |
| the API server has it | 1.9 | 14 | 141 |
| it is parsed | 2.0 | 14 | 141 |
| its transaction leaves | 2.8 | 15 | 141 |
| the store answers | 11 | 24 | 141 |
| the caller has its answer | 13 | 35 | 141 |
| relays have it: half | 12 | 25 | 141 |
| relays have it: the last | 17 | 50 | 141 |
| relays have sent it: half | 23 | 34 | 141 |
| relays have sent it: the last | 35 | 189 | 141 |
| gateways apply it: half | 19 | 44 | 141 |
| gateways apply it: the last | 35 | 80 | 141 |
| each machine's first host: half | 16 | 28 | 141 |
| hosts apply it: half | 24 | 37 | 141 |
| hosts apply it: 90% | 39 | 109 | 141 |
| hosts apply it: the last | 646 | 2,111 | 141 |
| machines finish: half | 40 | 128 | 141 |
| machines finish: 90% | 53 | 182 | 141 |
| machines finish: the last | 646 | 2,111 | 141 |
| probes between VMs: half | 31 | 55 | 141 |
| probes between VMs: the last | 68 | 2,459 | 141 |
| **in effect** | 675 | 2,459 | 141 |
| the limit | 67 | 303 | 141 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.7 | 0.4 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 0.6 | 0.1 |
| the store: disk and round trips | 8.6 | 1.3 |
| sending to 90% of the hosts | 28 | 4.4 |
| the long tail | 601 | 93.7 |

What came last: the last host in 132, a probe between VMs in 9.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 3.6 | 128 |
| the API server has it | 1.8 | 13 | 128 |
| it is parsed | 1.9 | 13 | 128 |
| its transaction leaves | 2.2 | 13 | 128 |
| the store answers | 9.9 | 32 | 128 |
| the caller has its answer | 12 | 39 | 128 |
| relays have it: half | 10 | 28 | 128 |
| relays have it: the last | 14 | 39 | 128 |
| relays have sent it: half | 11 | 28 | 128 |
| relays have sent it: the last | 15 | 51 | 128 |
| gateways apply it: half | 18 | 98 | 128 |
| gateways apply it: the last | 31 | 123 | 128 |
| each machine's first host: half | 13 | 30 | 128 |
| hosts apply it: half | 14 | 30 | 128 |
| hosts apply it: 90% | 21 | 201 | 128 |
| hosts apply it: the last | 77 | 1,775 | 128 |
| machines finish: half | 15 | 42 | 128 |
| machines finish: 90% | 23 | 201 | 128 |
| machines finish: the last | 77 | 1,775 | 128 |
| probes between VMs: half | 23 | 90 | 128 |
| probes between VMs: the last | 46 | never | 128 |
| **in effect** | 94 | never | 128 |
| the limit | 37 | 386 | 128 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.7 | 1.7 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.3 | 0.2 |
| the store: disk and round trips | 8.3 | 5.2 |
| sending to 90% of the hosts | 17 | 10.6 |
| the long tail | 130 | 82.2 |

What came last: a probe between VMs in 72, the last host in 55, a cold probe in 1.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 12 | 31 | 11,455 |
| a write: outside the server | 2.9 | 18 | 11,455 |
| a write: receive | 0.1 | 0.2 | 11,455 |
| a write: queue | 0.3 | 1.4 | 11,455 |
| a write: store | 7.8 | 17 | 11,455 |
| a write: answer | 0.1 | 0.6 | 11,455 |
| a read | 7.2 | 20 | 948 |
| a read: outside the server | 2.7 | 13 | 948 |
| a read: receive | 0.0 | 0.3 | 948 |
| a read: store | 3.9 | 12 | 948 |
| a read: answer | 0.1 | 0.3 | 948 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 9.3 | 423 | 4,201 |
| the pause before the slowest probe | 9.5 | 425 | 4,201 |
| the pause before the read that shows ACTIVE | 0.0 | 9.4 | 948 |
| that, and the read before it | 6.6 | 21 | 948 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 4.8 | 3.2 | 5.1 | 13.1 | 9.4 | 0.2 | 64.2 |
| 16 with gateways | 4.0 | 3.1 | 6.0 | 12.5 | 9.6 | 0.0 | 64.9 |
| 62 with hosts | 14.3 | 8.9 | 13.7 | 10.8 | 11.4 | 0.0 | 40.9 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.897 | 35.9 | 65.8 | 8.95 |
| gateway | 8.83 | 43.9 | 433 | 27 |
| host | 114 | 38.2 | 62 | 217 |
| relay | 1.99 | 42.2 | 168 | 56.5 |
| store | 1.57 | 38.0 | 71.2 | 30.4 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 20 | 39 (20) |
| move, ended by a probe between VMs: more work: its cores were full | 5 | 39 (5) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 4 | 39 (4) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 3 | 39 (3) |
| boot, ended by a probe between VMs: more work: its cores were full | 2 | 39 (2) |
| boot, ended by a probe by a gateway: more work: its cores were full | 2 | 39 (2) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 2 | 39 (2) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 39 (1) |
| floating_ip, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |
| route, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 39 (1) |
| route, ended by a probe between VMs: more work: its cores were full | 1 | 39 (1) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 512 | 512 | 436 | 0 | 76 | 6 | 778; 1,742 | 39 (422), 17 (13), 60 (1) |
| applied_late | 15 | 15 | 15 | 0 | 0 | 0 | 1,718; 1,742 | 39 (15) |
| wrongly_dropped | 27,221 | 18,891 | 18,866 | 0 | 25 | 0 | 778; 1,742 | 39 (18861), 17 (5) |

- `broken_connections` while bare packets passed, from 21.457 to 24.714 s: host-1838 on machine 73, a gateway, an outside server on machine 15
- `broken_connections` while bare packets passed, from 20.915 to 23.962 s: host-900 on machine 47, a gateway, an outside server on machine 16
- `broken_connections` while bare packets passed, from 21.560 to 24.715 s: host-1838 on machine 73, a gateway, an outside server on machine 20
- `broken_connections` while bare packets passed, from 69.254 to 72.285 s: host-3530 on machine 22, a gateway, an outside server on machine 29
- `broken_connections` while bare packets passed, from 20.912 to 24.082 s: host-1838 on machine 73, a gateway, an outside server on machine 22
- `wrongly_dropped` while bare packets passed, from 22.159 to 32.160 s: host-1838 on machine 73, a gateway, an outside server on machine 17
- `wrongly_dropped` while bare packets passed, from 22.251 to 32.254 s: host-1838 on machine 73, a gateway, an outside server on machine 17
- `wrongly_dropped` while bare packets passed, from 22.364 to 32.365 s: host-270 on machine 89, a gateway, an outside server on machine 20
- `wrongly_dropped` while bare packets passed, from 20.833 to 30.834 s: host-2928 on machine 21, a gateway, an outside server on machine 66
- `wrongly_dropped` while bare packets passed, from 22.256 to 32.257 s: host-1838 on machine 73, a gateway, an outside server on machine 26

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 39: 65 hosts | 93; 707; 1,742 | 0 | 1007; 1031 | 9 of 9 | 2.4 | 4.97; 6.34 | 2.2 | 1.00 | 639 | 32.4731% | 35,741; 3,451; 22.4 |
| 60: 67 hosts | 15; 150; 432 | 0 | 10; 55 | 9 of 9 | 2.3 | 2.68; 5.56 | 3.4 | 1.00 | 31 | 94.2008% | 24,056; 7,099; 5.78 |
| 42: 66 hosts | 9.1; 131; 268 | 0 | 10; 31 | 9 of 9 | 2.9 | 1.23; 4.86 | 3.9 | 1.00 | 17 | 96.6446% | 24,291; 7,965; 4.28 |
| 17: 50 hosts | 7.5; 126; 238 | 0 | 7; 21 | 9 of 9 | 1.9 | 1.27; 5.98 | 2.7 | 1.00 | 30 | 93.3227% | 27,553; 7,441; 4.81 |
| 19: 50 hosts | 13; 123; 243 | 0 | 7; 22 | 7 of 9 | 1.3 | 2.16; 5.37 | 2.4 | 1.00 | 28 | 91.7378% | 27,349; 6,505; 6.04 |
| 80: 67 hosts | 20; 113; 188 | 0 | 0; 4 | 3 of 9 | 3.1 | 3.41; 5.43 | 3.1 | 1.00 | 35 | 95.7725% | 24,977; 6,370; 5.96 |
| 73: 67 hosts | 15; 98; 150 | 0 | 0; 2 | 2 of 9 | 2.8 | 3.10; 5.23 | 3.3 | 1.00 | 19 | 97.1615% | 24,631; 6,872; 5.32 |
| 15: 49 hosts | 13; 82; 134 | 0 | 0; 0 | 0 of 9 | 1.7 | 1.66; 4.49 | 3.8 | 1.00 | 16 | 95.8561% | 32,626; 7,241; 4.67 |
| 71: 67 hosts | 13; 67; 131 | 0 | 0; 0 | 0 of 9 | 1.2 | 1.07; 4.35 | 5.0 | 1.00 | 11 | 97.6771% | 25,483; 7,584; 4.57 |
| 67: 1 gateways | 9.2; 67; 147 | 0 | 0; 0 | 0 of 9 | 1.9 | 3.09; 5.15 | 1.2 | 1.00 | 0.0 | 100% | 7,342; 2,130; 5.49 |
