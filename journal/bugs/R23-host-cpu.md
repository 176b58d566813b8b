# R23: with the fixes, 4,000 hosts hardly fit one machine at 20,000 connections a second (partly open)

**How it showed.** `corvale-failover` failed nearly every run. Changes took effect late and packets were dropped, although every host had applied every change
within 3 s. The runs, on one machine and in the units of [the later ones](../figures-0.2.0.md#what-the-fixes-cost):

| build | time to effect, p50 and p99 | slowest apply | µs per connection | hosts' cores | PSS, MiB, median and largest | result |
|---|---|---|---|---|---|---|
| a608fe2 | 29, 365 | 627 | 1,251 | 15.9 | 3.2, 48 | passed |
| before R23's last fixes | 153, 1,480 | 1,976 | 1,420 | 18.4 | 4.1, 141 | **failed:** 5 dropped, first try 97.5% |
| a608fe2, under `perf` | 25, 845 | 1,482 | 1,193 | 15.2 | 3.6, 49 | passed |
| before, under `perf` | 137, 3,156 | 613 | 1,394 | 18.2 | 4.9, 149 | **failed:** 76 late, 38 broken, 1,434 dropped |
| a608fe2 | 12, 314 | 636 | 1,069 | 13.4 | 3.1, 48 | passed |
| before | 65, 428 | 556 | 1,301 | 16.9 | 4.3, 141 | passed |

**Cause.** The hosts get 18 or 19 cores, of which release 0.1.0 uses 13 to 17. Beyond that they shed connections. The fixes added work, each piece of which wakes a cold process:

- Most exchanges in such a fleet follow 2 s of silence between their two agents, so each needed a [handshake](T3-replay-after-reboot.md), and a gateway [probed](R30-late-hosts-probed-harder.md) the host besides.
- Each host woke every 800 ms to ask for a confirmation.
- A third or more of the hosts rewrote their config logs during a run, because those had doubled by loading new objects. Release 0.1.0 does that too.
- Late hosts caused yet more packets (R30, [R31](R31-testimony-storm.md)), and what was shed [stayed shed](R51-shed-for-good.md).

**Fix.** A handshake takes two packets. Among more than 64 peers a session lasts for 30 s after its peer was last heard. A gateway probes 80 hosts a second for single exchanges,
and every host that is sent a second try. A host asks for its confirmation when a batch wakes it. New objects do not count towards a rewrite of the log.
Five of five runs then passed, with 23 million datagrams against 27 before and 17 in 0.1.0.

**What is left.** The hosts still use one to two cores more than in 0.1.0, so there is little slack. At ce59862, with R52 and R53, one of three runs passed, against two of three of 0.1.0.
They ran in this order on one machine. The three that lost the fewest cores passed, but six runs cannot tell the hypervisor's share from the build's.

| build | cores lost to the hypervisor | first try | late changes | broken | dropped | logs contradicted | result |
|---|---|---|---|---|---|---|---|
| a608fe2 | 3.4 | 92.02% | 39 | 203 | 11,633 | 1 | invalid |
| ce59862 | 1.9 | 94.62% | 0 | 3 | 30 | 0 | failed |
| a608fe2 | 0.4 | 99.95% | 0 | 0 | 0 | 0 | passed |
| ce59862 | 0.3 | 99.78% | 0 | 0 | 0 | 0 | passed |
| a608fe2 | 0.4 | 99.79% | 0 | 0 | 0 | 0 | passed |
| ce59862 | 4.4 | 73.26% | 1,124 | 881 | 57,744 | 5 | invalid |

At 4c521db two of three runs failed although they lost under 0.02 cores, and 0.1.0 passed all three between them. The hosts used 17.3 to 17.8 cores against 15.0 to 16.8.
One run only missed the first try, with 98.4%. The other had 2,917 dropped, 49 late changes and one log contradicted, though its slowest apply took 579 ms.
Its first late probes were listed as the last pause of half the control plane ended. That is not traced.

- First contacts need a handshake. A sender could vouch for its first packets by its own clock, but if that has stood still, a recording is delivered twice.
- A new VM's NAT waits for a confirmation, so a boot takes about 130 ms and not 12, and is probed for that long.
- In the 2 to 5 s after killed relays restart, all that is not a host uses 12 to 14 cores, which is all that it has. The relays then read the store and take their agents back. Up to 18% of a second's first tries fail.
- `corvale-faults` is invalid, as it is with 0.1.0: the generator runs over 2 s late. Its two runs had 2 and 17 connections that waited over 3 s, those that were listed just after the 200 busiest hosts
  had restarted without a store. 0.1.0 had none. That is not traced.
- The largest agent is a gateway, with 121 MiB against 48. Of that, 85 is its heap. What fills it is not traced.

**Test.** `two_packets_prove_both_directions`, `among_many_peers_a_session_outlasts_a_pause_but_not_a_reboot_of_half_a_minute`, `of_many_single_exchanges_few_cause_a_probe_but_every_second_try_does`,
`a_host_that_batches_wake_needs_no_timer_to_ask`, `a_log_is_rewritten_for_what_has_been_replaced_and_not_for_new_objects`, `scattered_ids_take_little_room_and_are_listed_as_they_were`.
`an_exchange_after_a_short_pause_costs_no_more_packets_than_any_other` is expected to fail. It shows the handshake; the failure itself needs 32 cores.

**Attacked.** No pace of batches put a question off for over 1,050 ms, or 250 ms while a port waited: `no_run_of_batches_puts_a_question_off_*`.

**Cost.** An agent that reboots within 30 s loses one round trip's packets from each busy peer. In a large fleet a gateway may find a cut only at a second try.
A confirmation can be 250 ms older. `sessions.table` has eight more bytes for each peer, and a log may be 96 bytes longer for each object.
