# Where the time goes: corvale-churn (scale 1, seed 1104, seed=1104, traffic.connections_per_s=25000, duration_s=42)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 85 machines; started and loaded in 22.8 s, measured for 42 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

INVALID: the generator ran late, by 2 ms at p99 and 8759 ms at most; lower the load, or give it more cores. That may explain 981 applied_late, 35 broken_connections, 2 wrongly_dropped, 1% or more of the boot changes were refused or never took effect, 1% or more of the floating_ip changes were refused or never took effect, 1% or more of the group changes were refused or never took effect, 1% or more of the route changes were refused or never took effect, 1% or more of the rule changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 13,732 | 10,409; never | 8,550; never | 29; 57 | 357.3; - | never from 3 s | 13,380; never | 115; 230* | 10,409; never |
| boot | 12,671 | 11,302; never | 9,765; never | 29; 57 | 386.3; - | never from 3 s | 13,851; never | 131; 230* | 11,302; never |
| move | 149 | 175; 8,598 | 175; 8,598 | 28; 28 | 6.3; 309.2 | never from 30 s | 205; never* | 115; 115* | 175; 8,598 |
| rule | 387 | 423; never | 423; never | 29; 49 | 14.6; - | never from 3 s | 1,056; never | - | 423; never |
| route | 43 | 319; never* | 319; never* | 29; 38* | 11.2; - | never from 4 s | 529; never* | - | 319; never* |
| floating_ip | 54 | 123; never* | 116; never* | 33; 59* | 3.7; - | never from 4 s | 478; never* | - | 123; never* |
| group | 428 | 250; never | 250; never | 29; 41 | 8.6; - | never from 3 s | 306; never | - | 250; never |
| edit on most hosts | 218 | 212; never | 212; never | 30; 41 | 7.1; - | never from 19 s | 255; never | - | 212; never |
| edit on fewer hosts | 640 | 7,898; never | 7,837; never | 27; 49 | 289.3; - | never from 3 s | never; never | - | 7,898; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 2.7 ms, and 9.24 within the control plane),
a sync of the store's disk (0.098 ms), a packet on a relay's link (4.77 µs) and a host's wake-up (26.4 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 423 | 10,959 | 6,758 |
| the API server has it | 1,224 | 19,605 | 2,848 |
| it is parsed | 1,224 | 19,605 | 2,848 |
| its transaction leaves | 1,723 | 20,175 | 2,848 |
| the store answers | 1,785 | 20,222 | 2,848 |
| the caller has its answer | 2,720 | 21,567 | 2,938 |
| relays have it: half | 1,817 | 20,197 | 2,938 |
| relays have it: the last | 1,825 | 20,205 | 2,938 |
| relays have sent it: half | 1,818 | 20,211 | 2,938 |
| relays have sent it: the last | 1,860 | 20,227 | 2,938 |
| its own host applies it | 1,757 | 20,205 | 2,919 |
| gateways apply it: half | 1,824 | 20,203 | 2,938 |
| gateways apply it: the last | 1,838 | 20,216 | 2,938 |
| probes between VMs: half | 4,066 | 24,485 | 2,925 |
| probes between VMs: the last | 4,533 | never | 2,925 |
| probes by a gateway: half | 4,067 | never | 2,930 |
| probes by a gateway: the last | 4,067 | never | 2,930 |
| the read that shows ACTIVE leaves | 3,925 | 21,567 | 2,937 |
| ACTIVE is read | 7,299 | 21,918 | 2,937 |
| **in effect** | 11,302 | never | 12,671 |
| the limit | 29 | 57 | 12,671 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 540 | 0.0 |
| computing in the API server | 0.0 | 0.0 |
| waiting in its queue, and deciding | 66 | 0.0 |
| the store: disk and round trips | 11 | 0.0 |
| sending to its host | 80 | 0.0 |
| probes | 4,735,180,918 | 0.6 |
| waiting for ACTIVE | 742,371,097,945 | 99.4 |

What came last: a refusal in 9733, ACTIVE in 2201, a probe between VMs in 491, a probe by a gateway in 246.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 175 | 8,598 | 149 |
| probes between VMs: half | 8.8 | 585 | 149 |
| probes between VMs: the last | 18 | 4,630 | 149 |
| probes by a gateway: half | 10.0 | 57 | 149 |
| probes by a gateway: the last | 11 | 286 | 149 |
| **in effect** | 175 | 8,598 | 149 |
| the limit | 28 | 28 | 149 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 29 | 4.3 |
| the other probes | 188 | 27.9 |
| waiting for an API call | 458 | 67.8 |

What came last: an API call in 140, a probe between VMs in 8, a probe by a gateway in 1.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 12,921* | 54 |
| the API server has it | 5.1 | 5,138* | 25 |
| it is parsed | 5.1 | 5,138* | 25 |
| its transaction leaves | 23 | 5,353* | 25 |
| the store answers | 75 | 5,432* | 25 |
| the caller has its answer | 87 | 7,570* | 25 |
| relays have it: half | 73 | 6,720* | 25 |
| relays have it: the last | 99 | 6,728* | 25 |
| relays have sent it: half | 82 | 6,734* | 25 |
| relays have sent it: the last | 178 | 6,748* | 25 |
| gateways apply it: half | 85 | 6,724* | 25 |
| gateways apply it: the last | 107 | 6,736* | 25 |
| probes by a gateway: half | 95 | 7,058* | 25 |
| probes by a gateway: the last | 108 | 7,463* | 25 |
| **in effect** | 123 | never* | 54 |
| the limit | 33 | 59* | 54 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 205 | 0.0 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 76 | 0.0 |
| the store: disk and round trips | 20 | 0.0 |
| sending to gateways | 65 | 0.0 |
| probes | 489,795,918,439 | 100.0 |

What came last: a refusal in 29, a probe by a gateway in 25.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 16,359 | 218 |
| the API server has it | 5.6 | 16,365 | 218 |
| it is parsed | 5.7 | 16,365 | 218 |
| its transaction leaves | 66 | 16,704 | 218 |
| the store answers | 108 | 16,729 | 218 |
| the caller has its answer | 127 | 16,829 | 218 |
| relays have it: half | 109 | 16,716 | 218 |
| relays have it: the last | 120 | 16,719 | 218 |
| relays have sent it: half | 120 | 16,729 | 218 |
| relays have sent it: the last | 153 | 16,743 | 218 |
| gateways apply it: half | 116 | 16,720 | 218 |
| gateways apply it: the last | 127 | 16,727 | 218 |
| each machine's first host: half | 109 | 16,720 | 218 |
| hosts apply it: half | 124 | 16,732 | 218 |
| hosts apply it: 90% | 143 | 16,751 | 218 |
| hosts apply it: the last | 212 | 16,781 | 218 |
| machines finish: half | 157 | 16,763 | 218 |
| machines finish: 90% | 169 | 16,772 | 218 |
| machines finish: the last | 212 | 16,781 | 218 |
| probes between VMs: half | 124 | 16,723 | 218 |
| probes between VMs: the last | 147 | never | 218 |
| **in effect** | 212 | never | 218 |
| the limit | 30 | 41 | 218 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 8.6 | 2.7 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 182 | 57.0 |
| the store: disk and round trips | 32 | 10.0 |
| sending to 90% of the hosts | 38 | 11.8 |
| the long tail | 59 | 18.5 |

What came last: the last host in 184, a probe between VMs in 34.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 423 | 11,692 | 640 |
| the API server has it | 5.8 | 5,830* | 60 |
| it is parsed | 5.9 | 5,830* | 60 |
| its transaction leaves | 17 | 5,946* | 60 |
| the store answers | 69 | 6,111* | 60 |
| the caller has its answer | 96 | 8,704* | 60 |
| relays have it: half | 82 | 8,653* | 60 |
| relays have it: the last | 94 | 8,663* | 60 |
| relays have sent it: half | 86 | 8,666* | 60 |
| relays have sent it: the last | 115 | 8,692* | 60 |
| gateways apply it: half | 85 | 8,655* | 60 |
| gateways apply it: the last | 107 | 8,665* | 60 |
| each machine's first host: half | 81 | 8,654* | 60 |
| hosts apply it: half | 96 | 8,664* | 60 |
| hosts apply it: 90% | 113 | 8,685* | 60 |
| hosts apply it: the last | 145 | 8,731* | 60 |
| machines finish: half | 110 | 8,694* | 60 |
| machines finish: 90% | 128 | 8,699* | 60 |
| machines finish: the last | 145 | 8,731* | 60 |
| probes between VMs: half | 86 | 9,263* | 60 |
| probes between VMs: the last | 117 | 9,433* | 60 |
| **in effect** | 7,898 | never | 640 |
| the limit | 27 | 49 | 640 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 82 | 0.0 |
| computing in the API server | 0.0 | 0.0 |
| waiting in its queue, and deciding | 2.5 | 0.0 |
| the store: disk and round trips | 3.9 | 0.0 |
| sending to 90% of the hosts | 28 | 0.0 |
| the long tail | 895,833,333,361 | 100.0 |

What came last: a refusal in 580, the last host in 47, a probe between VMs in 13.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 229 | 8,749 | 83,628 |
| a write: outside the server | 21 | 8,392 | 83,628 |
| a write: receive | 0.0 | 0.7 | 83,628 |
| a write: queue | 40 | 3,160 | 83,628 |
| a write: store | 27 | 253 | 83,628 |
| a write: answer | 4.6 | 1,474 | 83,628 |
| a read | 52 | 5,890 | 2,942 |
| a read: outside the server | 14 | 5,827 | 2,942 |
| a read: receive | 0.0 | 0.5 | 2,942 |
| a read: store | 33 | 443 | 2,942 |
| a read: answer | 0.0 | 1.2 | 2,942 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 0.0 | 2,611 | 13,732 |
| the pause before the slowest probe | 6.1 | 3,482 | 3,390 |
| the pause before the read that shows ACTIVE | 0.0 | 2,333 | 2,942 |
| that, and the read before it | 8.4 | 6,053 | 2,942 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 13.3 | 6.6 | 3.0 | 23.3 | 10.3 | 0.5 | 43.0 |
| 16 with gateways | 1.4 | 1.6 | 0.2 | 10.5 | 7.7 | 0.0 | 78.6 |
| 55 with hosts | 7.9 | 5.1 | 2.4 | 11.8 | 11.5 | 0.0 | 61.3 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 3.27 | 26.1 | 157 | 180 |
| gateway | 3.83 | 52.8 | 114 | 6.24 |
| host | 56.7 | 39.3 | 103 | 82.5 |
| relay | 4.74 | 38.5 | 510 | 122 |
| store | 3.04 | 32.8 | 109 | 88.6 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a refusal: waiting for the write, on sound machines | 121 | |
| rule, ended by a refusal: waiting for the write, on sound machines | 9 | |
| group, ended by a refusal: waiting for the write, on sound machines | 7 | |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 35 | 33 | 0 | 0 | 33 | 0 | 0.0; 0.0 | |
| applied_late | 981 | 871 | 0 | 564 | 307 | 0 | 0.0; 0.0 | |
| wrongly_dropped | 2 | 1 | 0 | 0 | 1 | 0 | 0.0; 0.0 | |

- `broken_connections` while bare packets passed, from 38.223 to 43.914 s: host-3152 on machine 19, host-600 on machine 39
- `broken_connections` while bare packets passed, from 43.434 to 46.436 s: host-3627 on machine 20, host-3706 on machine 28, host-665 on machine 44
- `broken_connections` while bare packets passed, from 42.122 to 45.129 s: host-1519 on machine 23, host-2327 on machine 16, host-1176 on machine 64
- `broken_connections` while bare packets passed, from 42.006 to 46.466 s: host-3109 on machine 75, host-1675 on machine 30, a gateway, an outside server on machine 15
- `broken_connections` while bare packets passed, from 42.062 to 45.079 s: host-1052 on machine 34, host-3512 on machine 35, host-3845 on machine 43
- `applied_late` while bare packets passed, from 41.982 to 45.982 s: host-605 on machine 16, host-3647 on machine 64
- `applied_late` while bare packets passed, from 42.050 to 46.050 s: host-2166 on machine 16, host-1295 on machine 30
- `applied_late` while bare packets passed, from 41.420 to 45.420 s: host-1403 on machine 17, host-3307 on machine 20
- `applied_late` while bare packets passed, from 41.522 to 45.522 s: host-2934 on machine 17, host-3012 on machine 34
- `applied_late` while bare packets passed, from 41.522 to 45.522 s: host-2015 on machine 17, host-525 on machine 78
- `wrongly_dropped` while bare packets passed, from 41.189 to 41.389 s: host-985 on machine 33, host-3324 on machine 81

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|
| 10: relay-4 | 6.1; 43; 210 | 0 | 0.49; 1.95 | 1.7 | 1.00 | 0.0 | 100% |
| 43: 74 hosts | 5.6; 40; 109 | 0 | 3.53; 4.75 | 2.1 | 1.00 | 9.7 | 99.9236% |
| 7: relay-1 | 7.7; 32; 56 | 0 | 0.49; 1.05 | 1.9 | 1.00 | 0.0 | 100% |
| 8: relay-2 | 8.7; 30; 57 | 0 | 0.11; 0.38 | 2.1 | 1.00 | 0.0 | 100% |
| 9: relay-3 | 8.9; 28; 46 | 0 | 0.22; 0.46 | 2.0 | 1.00 | 0.0 | 100% |
| 13: relay-7 | 7.4; 28; 48 | 0 | 0.36; 0.77 | 1.8 | 1.00 | 0.0 | 100% |
| 1: store-0 | 2.5; 28; 54 | 0 | 0.87; 2.18 | 1.9 | 1.00 | 0.0 | 100% |
| 12: relay-6 | 4.0; 27; 85 | 0 | 0.35; 1.45 | 1.5 | 1.00 | 0.0 | 100% |
| 11: relay-5 | 6.5; 23; 49 | 0 | 0.39; 1.12 | 1.7 | 1.00 | 0.0 | 100% |
| 46: 74 hosts | 3.2; 23; 56 | 0 | 1.58; 2.81 | 2.5 | 1.00 | 4.9 | 99.9861% |
