# An edit for 4,000 hosts, and 1,000 boots

**The problem.** In `corvale`, 3% of the changes are edits of a tenant that is on every host. They count as done when the last host has them, which
took 45 ms at the median, so they and the boots that fall into them were the whole p99 of 52 to 56 ms. `boot-storm` failed its limit on first tries.

Unless said, figures are from a quiet 32-core EPYC, with builds run in turn. "Short" is `corvale` at 20,000 connections a second, cut to 15 s.
Profiles are from 4,000 hosts on 16 cores of a busy Xeon.

## The floor

`crates/services/channel/examples/wake_floor.rs` has eight threads send 600 bytes to 4,000 processes that do nothing, without TLS or other load.

| median ms until the last process has woken | EPYC, 32 cores | Xeon, 16 cores |
|---|---|---|
| TCP, and each answers | 16.2 | 11.4 |
| TCP | 15.7 | 9.7 |
| UDP, and each answers | 13.0 | 9.8 |
| UDP | 11.3 | 8.7 |

The senders are the limit: on loopback a send also delivers the packet and wakes its process, which takes 30 µs on the EPYC. Idle cores slept here,
while the benchmark has them poll, so its own floor is somewhat lower. With a write of 4 ms, **an edit's floor is about 20 ms at the median**, with an
empty agent on an idle machine. The p99 of all changes is near the median edit plus 5 ms. So 30 ms leaves about 5 for all real work, on cores that
traffic keeps half busy. Datagrams would gain 1 to 4 ms for their own keys, numbering and repair, and were not built.

## What an edit cost a host

About 80 µs, of which applying was 24%, confirming 13%, the log 6%, and the ids held 4%. Most of that applying was not the edit. It was
placement that had been put off, and rode along.

| change | by itself |
|---|---|
| An index lookup reads one cache line, 16 entries' misses overlap, and a move leaves the indexes alone (a4bea993). | In one profile each, applying fell from 24% of a batch to 19%. A storm cost the hosts 1.8 core-seconds, not 2.2. That commit also filed the ids by merging, which copied a whole tenant's for a small batch, and was undone after the timings below. |
| A boot does not wait for hosts that lack only a rule, or a route to elsewhere (3eb05a39). Such a host asks for the new port when it meets it, and so gets the edit. | Not timed. It is what the next row needed, and what [an earlier try](cheaper-batches.md) lacked. |
| A relay asks for a large tenant's confirmations with a later batch, unless a port or an operator waits (f04da8c8). | Not timed alone. By the profile, 13% of the host's work and a sixth of the relay's. |
| A deletion is not put off (the same commit), so a boot on its address seldom has to wake every host. | Not timed alone. |

| short, three runs each | p99, ms | the median route | the hosts' cores |
|---|---|---|---|
| before | 133, 53, 52 | 62, 46, 43 | 13.3, 11.2, 10.6 |
| **all four** | 44, 37, 39 | 40, 32, 33 | 11.2, 9.7, 9.7 |

The first run of all was the machine's first. The price is that `meshgate_relay_lag_seconds` reads up to 0.8 s after an edit that every host has.

## The lab's scheduling gained nothing

A timeline on the Xeon showed six relays taking turns on one core beside two idle ones. So I expected much from placing them (bc8678ff).

| on top of the last row | p99, ms | the median route |
|---|---|---|
| the agents' apply logs in memory | 53, 41, 39 | 39, 36, 35 |
| that, and each relay pinned to a core | 42, 42, 41 | 39, 36, 36 |
| that, and relays in real time | 43, 47, 48 | 37, 37, 40 |
| that, and only their sending threads in real time | 49, 42, 47 | 47, 35, 37 |

None was kept. In real time the relays delay the store: the writes' p99 rose from 11 ms to about 20.

## 1,000 boots at once

I expected that only the 1,000 hosts with a new VM need the storm soon. But the benchmark calls the new VMs from all over the fleet, and the hosts'
CPU time showed that most of them ask for it. Each then spends 1 to 2 ms, and 200 share a core, so other packets waited for over 200 ms.

A relay now has only 16 hosts at a time work on a storm (96028c27). Spreading the uninvolved hosts over three rounds came first, and the window replaced it.

| `boot-storm`, three runs each | p50, ms | p99 | first try, % | passed |
|---|---|---|---|---|
| before | 905, 555, 554 | 1,237, 705, 671 | 92.3, 96.9, 97.7 | none |
| the four changes above, three rounds, and relays in real time | 358, 348, 268 | 590, 604, 603 | 98.9, 99.4, 99.3 | two |

The window came after these runs, and was not timed by itself. The steady 600 ms is probably the emulated guests' third transmission; I did not confirm that.

**200 ms is out of reach on one machine.** The writes alone have a p99 of 190 to 330 ms there, since a tenant's are decided one after another. Four million
insertions at 1 µs then fill 20 cores for 200 ms more. A real host spends its own millisecond.

## 40,000 subscribers

Neither aim, 50 ms for an edit and 5 s to start, was worked on or timed again. At the floor above, 40,000 sends alone fill 32 cores for 38 ms.

A profile of 20 relays that start at once on 225,000 VMs (dev profile) is flat. The store spends 8 µs for each record and relay, since two members are read,
and the relay 7. For 32 relays and 900,000 VMs that makes over 400 core-seconds, so one machine cannot do it in 5 s. Half of that falls on the store,
in a real fleet too. Relays that load from each other would spare it that, and are not built.

## An API server's memory

With 90,000 VMs packed on 60 hosts, one run each, about 25 s after the load:

| | MiB, of two servers | at the peak |
|---|---|---|
| as it is | 674, 647 | 1,600, 1,890 |
| with `MIMALLOC_ALLOW_THP=0 MIMALLOC_PURGE_DELAY=0` | 446, 456 | 691, 761 |

Neither is near 300, and [without huge pages a boot is decided a third more slowly](write-tail.md#an-api-servers-memory). So nothing was changed.
