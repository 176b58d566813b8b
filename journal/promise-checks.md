# Checking the promises from outside

The checker in `tests/promises` was written from the documents alone. It has since been [merged](#one-checker) into `tests/contract`. [That README](../tests/contract/README.md) says what
it checks now. This entry keeps what its earlier runs found, and the reviews of fault tests that were changed.

## The saved list of 101 promises

[`tests/contract`](../tests/contract/README.md) was run by someone who wrote none of the fixes. At `a608fe2` it had 77 kept, 11 broken and 13 not checked.
Every run on the fixes is listed, apart from one that never started a node. All had four cores of a busy machine.

| commit | seed | episodes | result |
|---|---|---|---|
| `366ff53`, dev profile | 11 | the 28 old ones, unchanged | 17 and 21 broken (P6, P8). Ten were starved, so only wrong answers counted there; P7 shows in one of them. |
| the same | 11 | 20 new ones | 7, 16, 17 and 21 broken (C3), and 56. Seven were starved. |
| `229062c` | 12 | all 48, in 12 minutes with 5 jobs | **98 kept, 56 broken,** 14 and 97 not checked. None was starved. |
| the same | 12 to 15 | `restore_after_many_moves`, added then | nothing broken |
| `47e9f10` | 13 | 24 of the 49 | nothing broken; they do not check 56 |
| `e4fd251` | 21, 22, 23 | all 49 | **98 kept, 56 broken,** 14 and 97 not checked, in each. Two episodes of seed 21 were starved. |

**Row 56 is the price of the fix for S4 and S5.** Two members that reboot beside a dead one no longer start without it. They say so on `/healthz`,
hosts go on forwarding, and nothing is lost. The row stays, so `reboot_beside_dead_member` fails, and with it `make contract`.

Eleven of the 21 new episodes find a known bug at `a608fe2`. `old_disk_after_changed_majority` was meant to find S4 there, and does not.
No episode plays the README's known issues, which break rows too: "kept" speaks only for what was played.
A running guest whose port is unbound and bound again loses its TCP through NAT, and its open UDP for about 3 minutes. That is counted as a change of config.

### Restores as they come in life

Thirty more episodes play old backups over a changed fleet, two restores in a row, the guide's procedures, combined faults, a stolen host and a store of the full size.

| commit | what | result |
|---|---|---|
| `f6896dc` | the 49 earlier episodes, seed 41 | **98 kept, 56 broken,** 14 and 97 not checked. None was starved. |
| the same | the new ones, about 90 runs on one to eight seeds each | No wrong answer and no lost write. **17, 21, 35 and 84 broken:** [K1](bugs/K1-two-restores.md), N26 and O23. |
| the same, and `a608fe2` | `tests/machines/rehearse` | 26 of 27 checks: [K2](bugs/K2-no-store-no-answer.md). |
| `c171190` and `45edee3`, dev profile | about 45 runs, mostly of the new ones | K1, N26 and O23 no longer show. |
| `45edee3`, dev profile | `tests/machines/rehearse`, twice | **26 of 27 in each:** K5 and K6, below. |
| `c4b2e58` | all 79, seed 42 | **100 kept, 56 broken.** 24 are checked in part. None was starved. |
| `dc5928e` | all 79, seed 43 | **100 kept, 56 broken.** `backup_of_previous_release` did not finish: a port of 0.1.0 was refused a host that the server had not heard (X5). |
| `dc5928e` | `tests/machines/rehearse` | Passed. |

- **K5.** After a power cut of all three, one member's etcd took 6.5 s to start while the others restarted theirs, so the store was not whole before the next fault.
- **K6.** An API server that took just over a second to read the store refused 11 connections. The check allows a second, and the dev profile may be the cause.

Five alarms came from the new episodes themselves, which were mended. They forced only one of two members that were held back, and a lone member only once although it
had rebooted. They took a damaged member for part of a majority, and a lone one for none. And libfaketime does not move the kernel's timestamps, so an agent whose clock it set
forward dropped every packet as overdue. Smaller slips of their rigs are left out.

### Real disks, silent flows and a thief's own packets

Ten more episodes close gaps in rows 43, 50, 68, 76, 77, 85, 86, 87 and 97, and cut the power of ext4 disks. All runs were at `c97d469`, on five cores of a busy machine.

| what | result |
|---|---|
| the 79 earlier episodes, seed 61 | **98 kept; 17, 56 and 84 broken.** None was starved. `wrong_backup_first` lost a connection, and 13 when it was repeated to find the cause. |
| the new ones, on two to four seeds each | **12, 16, 17, 21, 30, 76 and 84 broken,** by the first three faults below. |
| `tests/promises`, seed 71 | The episodes and 53 of 54 scenarios passed. `restore_after_gateways_reboot` was late, and again in three of six repeats. |

- `power_cut_after_a_deletion`: the whole site lost power within half a second of a rule's deletion, before any agent had synced it. The rule applied again until a relay answered.
- `spare_granted_between_restores`: between two restores, a VM's ports became another's unused spare. The gateways' word kept them there, and its connections ended.
- `ports_run_out`: without the store, UDP stopped at 466 to 504 of a VM's 512 ports. After a failure it tried the same 256 each time.
- The late scenario: a new VM's host asked for a range 1.5 s and then 3.1 s after its boot, and the store began to grant at about the first of those.

### The last check, at `ce598623`

Someone who wrote none of the code ran the release build, on 18 cores of a busy machine. The previous release was `a608fe2`. Every run is listed; none was starved or incomplete.

| what | seed | result |
|---|---|---|
| `tests/contract`, all 89 episodes | 64 | **100 kept, 56 broken.** |
| the same | 63, 65 | **98 kept; 3, 23 and 56 broken** in each. 3 and 23 are the first false alarm below. |
| its first version, 28 episodes | 66 | 88 kept, none broken, 13 not checked. |
| `tests/promises`, the episodes | 72, 73, 74 | Passed. |
| its 54 scenarios | 72 | 53 passed. `gateway_withdraws` was `DEAD`: the second false alarm. |
| the same | 73, 74 | Passed. |
| `rolling_upgrade` from `a608fe2` | 1 | Passed. |

Both alarms were faults of the checkers, which were mended afterwards. No limit, seed or timing was changed.

- `wrong_backup_first` restores into a wiped store and repairs nothing. The relays then refuse a host that joined after the backup until it is enrolled again, as
  [the guide](../docs/operating/install.md) says, but the episode counted it as connected. It followed a relay within 1.2 s of its enrolment. It now counts as cut off until then,
  as in the other restores. The mended episode passed on seeds 63 and 65.
- The scenarios' border router could route over the second gateway's link before that was there. That ended the thread that watched the first gateway's health, so the router later used
  a gateway that had withdrawn. It also happened in `rolling_upgrade` on seed 74, which passed. With a pause planted at that point, the old rig fails in the same way and the mended one passes.

Someone else reviewed both changes. The first excused a host that the second backup knows for up to 11 s too long, which is mended.

After the last fixes to the store and the datapath, at `97a59a0`, seed 67 of `tests/contract` gave **100 kept, 56 broken.** Seed 75 of `tests/promises` passed the episodes, the upgrade and 53 scenarios.
`storm_of_hosts` was invalid, as its recorder was behind for 34 s at a load average of 200. It showed no wrong answer, and passed in one more run on a quieter machine.

### At `cc1482c` and `cc24d28`

Two more people who wrote none of the fixes. At the first, seed 91 gave **100 kept, 56 broken.** Seed 92 of `tests/promises` failed `back_over_a_stalled_link`, which was a bug of the agent's (C61).
At the second, seeds 101 to 103 each gave **100 kept, 56 broken,** over 2,918 faults, 526,000 calls and 6.9 million packets. Seeds 104 to 106 of `tests/promises` passed, but for two invalid scenarios of seed 104:
at load averages of 185 and 267 the recorder stalled in `gateway_loses_underlay` and `storm_of_hosts`. Neither showed a wrong answer, and neither was run again.

### At `d5130561`

Someone who wrote none of the code ran the release build on nine cores, at a load average of 50 to 120. The previous release was `a608fe2`. Each was run once; none was starved, incomplete or invalid.

| what | seed | result |
|---|---|---|
| `tests/contract`, all 90 episodes | 121 | **100 kept, 56 broken,** over 984 faults, 186,463 calls and 2.4 million packets. |
| the same | 122 | **100 kept, 56 broken,** over 966 faults, 177,013 calls and 2.4 million packets. |
| `tests/promises`, the episodes | 123 | All 22 checks passed. The slowest change took 0.9 s. |
| its 54 scenarios, with the upgrade | 123 | Passed. |

Only `reboot_beside_dead_member` broke row 56, as before.

### At `4c521db`

Someone else again. Seeds 131 to 133 of `tests/contract` each gave **100 kept, 56 broken,** in 91 episodes, and none was starved. Seeds 134 to 136 of `tests/promises` passed the episodes.
Their scenarios ran at load averages of up to 344, two seeds on eight cores. 149 passed, 6 were invalid because the recorder starved, and 7 failed. Each passed on at least one seed.

| scenario | seeds | what failed |
|---|---|---|
| `restore_of_forgotten_ports` | 135 | The scenario's own race, since mended ([B292](bugs/B292-guest-that-spoke-too-late.md)). |
| `two_dead_members` | 134, 135 | Writes resumed after 6.6 and 9.8 s, where 5 are allowed. The logs show the usual steps, only slower. With less load the same seeds took 1.3 and 1.6 s. |
| `gateway_loses_underlay` | 134, 135 | Gaps of 0.65 s, where 0.5 are allowed. Traffic that crosses no gateway had such gaps at the same moments. With less load both passed. |
| `dns_in_outage` | 135 | One query of 2,400 was dropped as `overdue`, while the recorder stalled too. |
| `gateway_with_empty_disk_outlives_voucher` | 134 | A gap of 1.55 s, where 1 is allowed. The gateway forwarded after 0.8 s. Whether `/healthz` or the test's router was late is not known. |

## The results of releases 0.2.0 and 0.1.0

At `4c521db`, on a busy machine unless said. Later are only the small fixes for B431, B440 and B460.

| check | result |
|---|---|
| `make contract`, run by someone who wrote none of the fixes | Seeds 131 to 133 each gave 100 promises kept, 20 of them checked in part, and **row 56 broken.** |
| `make promises`, likewise | Seeds 134 to 136 passed the episodes. Of their 162 scenarios **7 failed and 6 were starved,** at load averages of up to 344. None gave a wrong answer. [One was the test's own race, and six were late or lost a packet.](#at-4c521db) |
| the rolling upgrade from `a608fe2`, and back | Passed three times. |
| the review's 107 reproductions | **103 hold.** In two a store member now waits for an operator (S8, row 56), and one follows the old guide (T9). In one a bystander lost packets on overfull cores (D3). |
| `make linearizability` | Seeds 531 and 532, with three and five members: 44,053 operations are linearizable. |
| `make explore` | 120,000 new seeds gave no wrong answer or late change. **141 lost a connection,** 56 of them in a restore (C40, B183, B184). So did 171 of 120,000 more after B431, again with no wrong answer. 555,000 on the way there gave one false alarm (B293). |
| `make model` | Its rules have changed since its searches last ended. They found nothing in 500,000 states each. |
| `make mutants` | At `cc24d28` and before, each of the 150 was caught. Ten first needed [a new test or a repair](#mutants-that-had-lost-their-tests). |
| `tests/machines` as namespaces, `make openstack` and `make clients` | Passed, 29 of 29, and **18 of 19:** a server closed a connection under a request (B460, since fixed). |
| `corvale-failover` at 4,000 hosts, on a quiet machine | **Two of three runs failed** at 20,000 connections a second, one with 2,917 dropped connections and 49 late changes. 0.1.0 passed all three. The hosts have [almost no CPU left](figures-0.2.0.md#what-the-fixes-cost) (R23). |
| `corvale-faults` at 4,000 hosts, before `ce59862` | Both runs were invalid, because the generator ran late. They had **2 and 17 broken connections** (R23). |
| the soak at a tenth of its size | No violation in 30 minutes, with priority over the other checks. A first try without it had **12,557 in 40 s** on the saturated machine, and was stopped. **Memory was not quite flat:** a host grew from 1.15 to 1.59 MiB, 0.12 of that in the second half ([M1](bugs/M1-memory-after-a-checkpoint.md)). It was not run at full size. |

For release 0.1.0:

| check | commit | result |
|---|---|---|
| `make promises` | `7250d35` | Seed 1 passed all the episodes' checks and 41 of 42 scenarios. `dns_in_outage` lost its first 27 queries; that is mended, and it passed in one run since. Seeds 2 and 3 were not run. |
| a second checker, also written from the documents alone | `7250d35` | 330 faults and moves, and 2.5 million deliveries, gave no wrong answer. It **failed** on five other checks, [two of them open faults of Meshgate's](#a-new-checker-at-7250d35). |
| `make explore` | `6a2d1fe` | 100,000 ordinary and 200,000 focused seeds, all new, gave **two wrong translations** and no late change. 9 and 528 of them lost a connection. |
| `make upgrade FROM=4c2bdc6` | `7250d35` | Passed. The two builds' formats differ by one field. |
| `tests/machines` | `e4b1024` | No promise was broken in three runs. The datapath has changed since. |

## Results

Before `9f1eb02`, `reboot_in_outage` was 50 ms late in two runs of four.

**At commit `2455a3c`, seed 1 passed all the episodes' checks and all 25 scenarios,** at a load average of 15 to 40 on
32 cores. The slowest change took 1.7 s of its 3. Seeds 2 and 3 were not run there. The simulator is not clean: see
[the known gaps](../docs/promises.md#known-gaps).

At `89890a2` the same seed had failed in two places, with no wrong answer:

- `reboot_in_outage`: a guest that spoke before its rebooted host's agent had attached did not count as booted. That
  was fixed in the agent, and the scenario was not changed.
- One of 150 Linux streams stalled for 15 s, after one gateway was cut off and then the other was killed. The cause is
  not known, and nothing was changed for it; it may be the outside server's own back-off.

Twice in earlier storms, at `5476635` and `fb988c7` and under a load average of over 100, **an agent that had been
paused did not go on** until it was restarted. About 4,000 further pauses did not reproduce that. Both times, another
agent was killed within 3 ms of the pause.

At commit `c073688`, before there were scenarios, seeds 1, 2 and 3 each passed all 22 checks.
The slowest change took 1.7 s of its 3. The counts further down are from an earlier run.

At commit `e4b1024`, with seeds 1, 2 and 3 on a busy machine, all 22 checks passed and each caught
its forgery. So **all five promises were kept** under the load and faults below. The slowest change
took 1.7 s of its 3. Each run had 40 writes end in 504, an unknown outcome; none began 3 s or more
into an outage of the store and ended within it.

Earlier runs broke promises. The system was fixed; those checks were not changed.

| promise | broken at | how | fixed by |
|---|---|---|---|
| 3 | `959037e`, seeds 2 to 4 | A host that lost both disk and rollback guard gave running UDP flows new public ports. | `04e714e` |
| 3 | `5476635`, `saved_guest` | A guest that was saved over a reboot counted as booted, and got second translations. | `a03daa7` |
| 2 | `02efb23`, `restore_returns_address` | A restore gave an address back to an earlier tenant, with the later one's replies. | `16d226a` |
| 5 | `959037e`, seeds 2 to 4; `79db7af`, seeds 1 to 3 | About one call in six, well into an outage, got 504 and not a refusal. | `105e881` and `e4b1024` |

No episode here has a host lose its rollback guard while its relay is behind the store. The simulator
covers that; see [the datapath](../docs/internals/datapath.md) for the rule.

## What each scenario found before its fix

Unless a row names another commit, this is what the programs of `c033b1e` did.

| scenario | before |
|---|---|
| `time_wait` | 1,347 hung |
| `released_address` | delivered |
| `firewall` | all forged packets delivered |
| `there_and_back` | second translation |
| `fragments` | mixed |
| `blind_packets` | 200 of 200 flows; 3 of 8 killed |
| `host_loses_state` | dead |
| `restore` | dead; granted, and delivered to the other tenant |
| `udp_timers` | dead; three ports |
| `gateway_withdraws` | dead; "healthy" |
| `reboot_in_outage` | dead |
| `gateway_with_old_disk` | dead |
| `dead_member`, `two_dead_members` | dead |
| `dns_in_outage` | 58% failed |
| `relays_restart` | passed: it needs a large fleet to fail |
| `migration_in_outage` | dead |
| `rollback` | dead until activated |
| `saved_guest` | not run; a second translation at `02efb23` |
| `restore_returns_address` | not run; delivered at `02efb23` |
| `all_forget` | passed: it guards the newer rule |
| `announcement_in_outage` | failed at `2f11008` |
| `rebuilt_then_moved` | failed at `2f11008` |
| `caller_restarts_after_move` | failed at `2f11008` |
| `config_disk_full`, `config_disk_read_only`, `config_disk_stalled`, `stale_config_disk`, `gateway_disk_heals`, `runtime_folder_full` | failed at `2f11008` |
| `gateway_loses_underlay`, `gateways_lose_default_route` | failed at `2f11008` |
| `gateway_outlives_voucher`, `gateway_with_empty_disk_outlives_voucher`, `voucher_is_behind` | failed at `2f11008` |
| `restore_then_gateways_reboot` | failed at `2f11008` |
| `storm_of_hosts`, `storm_of_hosts_and_gateways`, `storm_of_restores` | `storm_of_hosts`: a third of the old connections dead |
| `storm_of_members` | passed: it guards the newer rule |

## How much one run examines

The cases that each check examined in one run with seed 1.

| check | cases |
|---|---|
| At the end, each server lists every acknowledged port once, and none that was refused or deleted. | 19,374 |
| A read or delete on any server sees what was acknowledged before it. | 14,803 |
| A write gets a higher version than all that were acknowledged before it began. | 18,303 |
| No agent goes back to an older version, even over a restart with an old disk. | 89,720 |
| Each host of the tenant has each change within 3 s; each gateway has each move and floating IP. | 89,365 |
| A rule admits no packet before it is made, or later than 3 s after it is deleted. | 23,123 |
| A new rule admits packets after 3 s. | 126 |
| Each packet reaches only the VM that it is for. VMs listen on every host. | 412,395 |
| A call to a floating IP never reaches a former owner once the next is acknowledged. | 5,079 |
| The outside sees one address and port for a connection, from its first reply on. Nothing excuses this. | 88,100 |
| Packets arrive with their own addresses and ports, and good checksums. | 422,289 |
| A closed port, and TCP without a handshake, stay refused. | 8,233 |
| After each episode every connection works again, moved or not, unless its host lost its disk. | 3,495 |
| Linux guests' TCP through NAT has the same SHA-256 at both ends. It is never reset, and stalls only with a lost disk. | 150 |
| No packet arrives twice. | 422,289 |
| No agent tunnels a packet twice, by the agents' own captures of every second packet. | 212,990 |
| No write or read succeeds, other than the replay of an earlier one. | 816 |
| A call that begins 3 s or more into the outage gets 503. Before that, 504 is allowed. | 430 |
| Established connections go on, also on a host that restarts meanwhile. | 1,756 |
| New TCP connections open, inside and through NAT. | 273 |

## On separate machines

[`tests/machines`](../tests/machines/README.md) spreads the same load and checks over several
machines. It too was written from the documents alone, by another tester. It has 27 checks, and each
must catch its own forgery.

**At commit `e4b1024`, no promise was broken in three runs.** The datapath and the agents' protocol
have changed since, and the runs were not repeated.

The machines were virtual, with 8 cores each, and joined by tunnels. Three ran a store member, a
relay and an API server each. Two or three ran eight hosts between them, and a gateway each. One
recorded five tenants with the same addresses: about 500 API calls, 4 moves and 3,500 packets a second.

| | power | partitions | partitions again |
|---|---|---|---|
| machines, seconds, seed | 5, 330, 1 | 7, 350, 2 | 7, 350, 2 |
| checks passed | 27 | 26 | 27 |
| API calls, and reads of a rising count | 145,872 and 48,284 | 181,922 and 60,781 | 198,876 and 66,640 |
| moves | 1,252 | 1,317 | 1,384 |
| flows, and packets sent | 39,458 and 1,140,567 | 41,970 and 1,230,080 | 41,957 and 1,230,748 |
| old and new connections judged in outages | 4,276 and 1,841 | 2,923 and 1,211 | 2,743 and 1,197 |
| slowest change on a connected agent | 1.07 s | 2.05 s | 2.04 s |
| longest wait for a write, with a majority | 1.01 s | 1.88 s | 1.15 s |
| the same, once a majority was back | 1.84 s | 1.66 s | 1.00 s |

**Power.** A power loss dropped the unsynced writes and the rollback guards. It hit each control machine
alone (the leader's twice), two together, all three twice, and one of the agents' machines. Those
agents were also killed once, and came back five hours later by their clock. One control machine
was replaced by a blank one. From a third of the way in, clocks were off by +1 h, -1 day, +7 s or
-15 min, and -2 h or +3 h. The recorder shared the second agents' machine.

**Partitions.** There were 17, of 6 to 16 s; ten were one-way. They cut off each control machine
both ways, outwards only and inwards only; all three from each other; two that both reached the
third; agents along with a minority; agents from the control plane; and agents from each other. In
the last run seven of them cut off the leader alone. For the last ten, three clocks were off by
-1 h, +10 min and +1 day.

**The failed check** was that a running server answers a write: 5,980 writes got no answer, all
within 33 ms. The recorder had run out of source ports. A bare loop of connects failed there in the
same way, and the one server whose counters were read had counted exactly the 201s, 204s, 404s, 409s
and 504s that the record holds. The recorder now leaves no port in `TIME_WAIT`. The third run has
that change, and the same faults, load and limits.

**Not checked:** five members; torn blocks; replacing the leader, or a member that stays away for
long; lossy or slow links; clocks that drift and do not step; a small MTU; TLS to the API; Linux
guests; a large fleet. The three power cuts of one outage came about 0.6 s apart, not at one instant.

## Review of the changed fault tests

A fault test may change only if it was wrong or a documented rule changed, and someone else must check
that it is still as strict. Two reviewers who wrote none of the changes have done so.

| commits | what was read |
|---|---|
| `c033b1e` to `467e52f` | The simulator, the benchmark's oracle and verdict, the crates' fault tests, `tests/clients` and `tests/mutants`. |
| `467e52f` to `fd88d53` | The same, and `tests/promises` and `tests/machines`. Commits that only rename were compared token by token. |

Both switched the simulator's new excuses off to see what they hide. The benchmark and `tests/promises` were
only read. The second review found that every mutant and planted bug still applies, but did not run them.
At `2455a3c`, `make planted` caught all 20 planted bugs, and its controls passed. The other mutants have not been run as a
whole since the datapath was reshaped.

Most changes are as strict as before, or follow a changed rule. These did not, and are **mended**:

- The simulator took a gap in a port's earlier bindings to mean that its VM was gone. With a
  planted bug that drops those bindings, 100 of 100 seeds passed; now 86 fail. That excuse, and the one
  for replaced NAT ranges, now need a client's request that can cause them.
- Later it excused every connection whose NAT range had been taken away, for any reason. With a planted bug that takes
  back a range in use, its audit failed in 2 of 150 seeds; now in 57. The range must have gone with the router's gateway.
- After a reboot in a store outage, no new connection through NAT had to work. Now they must,
  unless a gateway has rebooted too or the store was restored.
- A move between two hosts that had ever rebooted could lose connections. Now one must have rebooted during that move.
- An agent could come back from a damaged disk with any newer config. Now it must once have had that version.
- The test with a stand-in for Nova had lost its check for stray events, and a datapath test its check that a stream resumes.

These are **open**. The first three are [known gaps](../docs/promises.md#known-gaps).

- **Promise 2.** The simulator used to roll back any rebooted gateway's log, and now does so to one
  gateway only. With all rolled back at once and no control plane, a gateway served a NAT range that had
  been granted again in 5 of 600 seeds. No packet was seen to reach another tenant.
- **Promise 3.** The simulator lets a VM lose its connections if a host that a move was ever prepared
  to reboots. That is wider than [the documented limit](../docs/internals/nat-state.md#live-migration).
- **Promise 5.** In a store outage the simulator does not reboot the second host of a move that is not yet
  recorded, nor a gateway that lacks the last change when no relay is left. It cuts the power only once that change is on disk.
- The storms of `tests/promises` with gateway restarts or restores require no UDP to the outside to work
  afterwards. The documents excuse it only if the gateways' record has a gap. A second translation still fails them.
- The benchmark calls a workload with no traffic and no changes valid, even if it has faults.

A later reader, who wrote none of them, went through every changed line of tests and checkers from `c97d469` to `ce59862`. The simulator and the contract
gained no excuse, and the model assumes less. These follow a changed rule: a restart may lose what was on its way (T20), a binding waits and gets 503 (N60),
silent strangers are closed in any order (Z20), a tenant has only its own share (D6), few single exchanges are probed (R23), and only whole datagrams free an identification (D8).
Four were weaker, and are **mended**:

- Nine of twenty reads beside a damaged leader could fail for no reason. Now each failure needs a slow member.
- A revocation had to wait for the disk only half as long as is documented.
- A packet for a VM that was bound twice was no longer sent before its guest had come.
- Undoing C40's fix also removed three tests of doubtful flows, which still exist. They are back.

One more, in the model, is [mended since](#the-last-gaps).

Two more readers then compared the simulator's checks, the benchmark's oracle and `tests/promises` with `a608fe2`. No review of those changes was on record. Five were weaker, and are **mended**:

- A guest without a binding could lose its connections, whoever had unbound it. That now takes a client's request or a restore.
- A restore excused every later loss of the same NAT ports. Now it must be the last to have taken them.
- The answer to a call to an address that is gone could have any source. Now its VM must have had that address and port.
- A detour's last hop need not leave the second gateway. And the mend above had dropped the bound of nine failed reads.

36,000 seeds gave no wrong answer with those checks. These follow a changed rule, and let more pass than at `a608fe2`: writes stop after a reboot beside a dead member (S4),
the write of a range that is born resting or is ceded after a restore needs no rest (F1, N26), and a packet may go from gateway to gateway (Rc).

### The last gaps

These were left then, and are **mended**. No workload, timing or seed changed. Each fault was planted in a scratch copy, and run under the checks of 66c9bbc8 and the new ones.

| check | planted fault | caught before | now |
|---|---|---|---|
| `early-reply` judges every packet that a gateway sends to another VM than its connection's, for a floating IP too, and on any kind of range | After a restore, a floating IP's ports are another VM's at once | 0 of 449 seeds with a restore | 8 |
| Between tenants it demands the rest of the whole address | After a restore, a floating IP is another tenant's at once | none of the seeds that now show it | 3 of about 2,500 |
| A floating IP's ports rest before they are a range, and a resting range is spared that only for a VM that had it | N61 undone | 0 of 300 seeds | 5 |
| A packet that has passed a gateway goes to at most one more | The second gateway sends it to a third, which drops it | 0 of 200 | 19 |
| A seed runs on after any lost connection, and a wrong answer comes first | A duplicate in the outage, in seeds that a restore breaks | 0 of 3 | 3 |
| `a_packet_is_passed_on_once_at_most` checks the receiver and the packet | Delivery to another port | passed | fails |

The model takes each rule away alone again. `wait-from-arrival` is needed beside `early-tables`. So is `early-reports`, but the run that shows it needs a guest that lingers beyond the assumption `leaves-soon`.
[C32](bugs/C32-simulator-excuses.md) no longer says that a server's first answer has its verdict checked: egress rules are not simulated.

The sweeps were of seeds from 52,000,000: 30,000 ordinary and mixed ones, and then only those with a restore, about 39,000 of these kinds and 24,000 of the others.

| seeds, less their kind's first | cause |
|---|---|
| 52065838, 52180473 (mixed), 52077275 | [N70](bugs/N70-ports-that-a-lagging-gateway-still-serves.md), fixed. |
| 52081034 (mixed) | [N71](bugs/N71-rest-that-ended-elsewhere.md), fixed. |
| 52194160 (mixed) | [N72](bugs/N72-missed-move-of-a-floating-ip.md), partly open. |
| 52014836 (mixed) | `early-reuse`, under the old checks too. A lone gateway on an old disk reached one host, which had the release but had not heard that it was on every disk. That is [B73](bugs/B73-host-with-the-release.md). It is not excused, and has passed since the second fix there. |
| 52000002, 52054139, 52036619 (mixed) | Mistakes in drafts of the check, each about a floating IP that its tenant had moved. It judged a packet from before its connection had an end, went by the host's epoch for the gateway's, and took one VM's epoch for another's. |

With those fixes, 18,856 fresh ordinary and mixed seeds with a restore gave no wrong answer. 7 in 1,000 of them lost a connection in the restore, as before.

Someone who wrote none of them reviewed the tests that the last fixes of N26, N65 and W31 changed:

- `a_gateway_whose_disk_has_gone_back_takes_no_ports_that_it_has_served` passes only because it is now given a clock that has run on. **Alone it is weaker:** its old steps, with no clock, would still fail.
  `nor_if_its_clock_has_gone_back_with_it` keeps that failure, so the pair is as strict. The bug is narrowed, and only while the clock is right.
- `nor_after_a_restart` has the same steps and assertion, and is no longer expected to fail. `a_witness_that_cannot_read_its_config_is_not_called_again_and_again` only moved its steps into a function.
- The new `nor_if_a_second_restore_has_erased_that_epoch` demanded that an address be given away just after another tenant's release, if the epoch had rested. It now demands the opposite.
- The simulator's time of day is always right, so it does not try wrong clocks on that fix.

Someone who had not written them read the test changes for R52, N8, O5, M1 and M2. No assertion is weaker.

- `Agent::data` in `session_tests.rs` now stamps its packets, as an agent does. That matters only where clocks were compared, and the receiver now reads the echo.
  The tests of replays still fail when their rules are taken out, and the random one still sends packets without an echo.
- No test of the tunnel failed any more if a session outlasted a pause without an echo, since the receiver now doubts it too. That is **mended**: `a_pause_ends_a_session_whose_echo_is_missing_or_will_not_last`.
- Two expected failures became plain assertions, with the same cases. The case that was dropped from `held_back.rs` had been added with that fix.

R52's fix was also compared with the build before it, on two session tables with drifting clocks and silences of 0.5 to 900 s. Each of ten kinds of fault had 360 runs, with round trips of up to 700 ms.
Without a fault neither lost a packet, and no run took one twice. That found B60 and B61. It used no real processes, and is not in this repository.

A reader who had not written these checks compared them with those of 66c9bbc8, by reading.

- `early-reply` was weaker in one case, which is **mended**: a port that had never been the caller's counted as rested once its connection had been idle for a rest.
- `is_tenants_doing` and `carried` only narrow an old excuse, which covered every packet for a floating IP. They still pass a moved floating IP's replies from a gateway that is stale within one epoch, which is promise 1's matter.
- The run-on hides nothing: audits find only losses, any other failure outranks them, and the first loss is kept unless it is a restore's and a worse one follows. The detour's and the grants' checks refuse all that they did.
- `--lingers` changes no search for a wrong translation. With it, the model shows `early-reports` to be needed only where `leaves-soon` fails, as its README says.

The simulator's rest is 0.5 s, less than the lags that matter to B70 to B72. Those were found by reading, and have tests of their own.

Someone else reviewed the tests that the fixes of B30, B31, B32 and their repairs of N65 and W31 changed. Only `nor_if_a_second_restore_has_erased_that_epoch` has other expectations.
It is stricter: one case that gave the address away now refuses it, one more refusal is added, and the case that must get its address back is kept. The other tests were only added to.
`nor_if_it_did_so_in_an_epoch_that_the_gateway_may_have_missed` still lets a restarted server give an address back after an epoch that has rested. There only the gateways guard it.

## A new checker, at 7250d35

Someone who had read only the documents wrote another checker, with Linux guests on TAP devices: 5 hosts, 15 guests and a steady stream of
writes. It is not in this repository. Its last run had 330 faults and moves, and examined 32,831 writes, 100,890 applies (the slowest took 1.64 s),
2.5 million deliveries and 51,075 translations. Each check caught a forged record. There was no wrong answer, but five checks failed.

| failure | state |
|---|---|
| A host that is cut off from the relays during a restore opens no new UDP through NAT. | Open. Packets are only dropped. |
| A retired host is sent a state message every second, by its VM's new host. | Open. Nobody has verified that it cannot read them. |
| The first packet of one flow was lost outside any fault. | Unexplained. |
| A four-byte marker appeared once in 4.5 million encrypted packets. | Chance. |
| A store member that was restarted 0.27 s after a kill found its address in use. | Probably the checker's own. It now waits, and one repeat passed. |

Its earlier runs found two faults that are mended: a replayed tunnel packet was delivered twice after a reboot, and one agent that restarted every
20 s held up a key rotation for 175 s. One run on starved cores lost connections, and later runs had a higher priority. Nobody has reviewed
that change, nor three others that the checker's author made after failures.

A separate reader went through the changes to tests from 083e036 to 305de70, and found twelve that were weaker. Five are mended (190a234, 0e0a7c5,
be701a3); one of those had hidden a real second translation. Two follow a documented limit. Five were left: the model drops a departed guest's frame
at a restore and when an agent attaches, one lower bound follows a shorter timer, the planted bug `no-tag` is now indirect, a benchmark pins its
floods, and the launcher's test follows its new split of cores.

## The change to S21's open test

Someone who did not write 6a1fa0fe reviewed it. It removes the put from all three logs, and not only from the sound member's. The assertion and the timing are the same, and the other two supervisors
are frozen, so their logs were never heard: it is as strict. It left the case of one lost log untested, which `nor_if_only_the_sound_members_log_has_lost_it` now covers with all supervisors at work.
With the other two frozen, that case still fails.

## The tests that changed with the last fixes of A45, register-2 and C42

Someone who had not written them read each, and ran the new tests on the code from before. Every one that had been expected to fail does fail there.

| test | finding |
|---|---|
| `nor_if_the_vms_host_misses_that_and_the_filters_loses_its_state` | Stricter. It keeps the old case, and adds four losses and later packets. |
| `nor_does_a_udp_socket_get_a_second_translation`, `nor_does_a_flow_from_before_the_boot_whose_numbers_repeat` | Stricter. The old history is one of 24. Host 0 is now isolated just after the rollback, and still hears nothing of it. |
| `so_does_a_udp_socket_that_it_uses_again`, `so_it_does_if_both_answers_have_nearly_the_same_number` | The same claims, which now hold, and two more numbers. |
| `nor_because_it_had_said_before_the_reboot_that_a_later_one_never_ran` | **It demands less:** in its old history the datagram is now dropped. The old demand was wrong, since that host cannot tell the history from a lingering guest's, and promise 3 then asks for a drop. It still tests its rule: the flow passes only once host 1 has answered, by a table from before host 0's reboot, and no gateway helps. |
| The model's checks skip doubtful datagram flows. | Right, since the datapath passes nothing by those in either direction. |
| The model's example for `leaves-soon` is now TCP. | It was a real bug: [B51](bugs/B51-one-spare-for-two-hosts.md). |
| `a_move_back_that_is_given_up_beside_one_dead_machine_costs_nothing` | Too narrow. Its dead gateway never meets a host that has lost its state: [B50](bugs/B50-move-back-beside-a-dead-gateway.md). |

With B50 and B51 mended, 9,000 seeds from 56,000,000 gave no wrong answer. 13 lose a connection, where 16 did before all these fixes. Two are new, with or without B50 and B51, and their cause is not known:
3500056000885 and 5000056000797. Each loses TCP after many quick moves beside a partition.

## Mutants that had lost their tests

`make mutants` found six that survived and two that no longer compiled, which `make hooks` does not notice. None hid a bug. Each now fails a test, and none was weakened.

| mutant | why it survived | what catches it now |
|---|---|---|
| `no-tenant-check` | Since X5 two tenants' ports have one id only by chance, and the datapath's tests drew all tenants' ids from one counter. | `so_do_tenants_with_the_same_port_ids`, `a_packet_for_a_port_that_has_left_never_reaches_another_tenants_with_that_id`, and the simulator's `tenants_whose_ports_have_the_same_ids_stay_apart` |
| `supervisor-skips-probation` | Its tests read through a client, whose checksums now refuse the damage by themselves. | `a_member_takes_no_client_until_its_database_has_been_compared` |
| `renewal-wakes-all` | A packet that is woken within 50 ms does not ask again, and no time passed in the test. | `the_answer_to_one_renewal_makes_no_other_flow_ask_again` |
| `forget-retired-gateway` | A gateway's id changed with T23, so three tests retired an id that nobody had. | Two of those. They now fail if they retire nothing. |
| `bug-used-spare-kept` | Its test's guest sent only DHCP, which proves no boot without a new device. | The same test, which now plays both cases. |
| `unplaced-table-trusted` | Only a rare seed of the simulator had shown it, and seeds move. | `a_table_that_may_belong_to_a_later_binding_does_not_displace_a_later_table` |
| `reuse-spent-spare`, `saved-record-has-no-flows` | Names in the code had changed. | The tests in `recovery.rs`. |
| `boot-ignores-backlog`, found later | The same. | `a_pause_of_the_agent_does_not_pass_for_the_time_without_a_rarp` |

With `no-datagram-bar` many tests never end, and the runner has no time limit. That mutant now names one test that fails at once.
Someone else read the two changed tests in `recovery.rs`: both are stricter.

## The tests that changed with B73's second fix

Someone who had not written them reviewed both. The former expected failure keeps its history and its assertion under a new name. Its successor differs only in that the address is named. That is as strict.

`early-reuse` **was weaker**: it took a gateway's word for what it withholds, and judged such a packet only if it was a reply or got past a host. Now no packet of a gateway may use such an address.
These faults were planted, and run on seed 5000052014836:

| the gateway | as changed | now |
|---|---|---|
| ignores what hosts name | not run | caught |
| forgets it once in service | not run | caught |
| ignores it, but claims to withhold every address | **passes** | caught |
| withholds the right address, but carries its packets | passes | passed, as the seed sent it none; see below |

## A review of those mends

Someone who had written none of them planted faults in a copy of `d5130561`. Both mended checks refuse all that they did before their mends, but each had a gap.

**`early-reply` (81e1d380)** had no test. It still took a port for rested if the caller first got it a rest after the connection was last carried, which the check of 66c9bbc8 refused.
That is mended. Of the three tests in `checks/rests.rs`, two fail on the check before 81e1d380 and one on the check after it. A gateway that sends replies for unowned ports to a neighbour fails 75 of 200 seeds.

**`early-reuse` (5720d4e5)** was right, but seldom had a packet to judge: a gateway withholds an address in 10 of 6,000 seeds. The outside now calls each such address at once.
The check also ignored the source of a call from one public address to another.

| the gateway | seeds | caught before | now |
|---|---|---|---|
| carries packets to an address that it withholds | B73's and those 10 | 3, not B73's | 11 |
| ignores what hosts name, but claims to withhold every address | the same | 8 | 11 |
| carries packets from an address that it withholds | the same | 0 | **0** |
| the same, and withholds every odd address while unconfirmed | 200 ordinary | 13 | not run again |
| withholds those, and carries from them only calls to public addresses | the same | 0 | 1 |

So the check sees outgoing packets, but no seed sends one at the right time. `rebooted_gateways_do_without_only_the_addresses_whose_release_they_lack` fails on that fault.
The new calls change the rest of the run in 5 of those 11 seeds. B73's is the same, and all 11 pass.

**`no-tenant-check`.** The check was not blind, but the workload was: two tenants' ports hardly ever had one id. With ids that count alike, the mutant gives `leak` in 141 of 300 seeds, and the real code in none.
`run_with_same_ids` plays that, and its test fails with the mutant.

**The mutants** were run again, and each is caught.

| mutant | verdict |
|---|---|
| `reuse-spent-spare`, `saved-record-has-no-flows`, `restore-forgotten` | The same faults under new names. |
| `boot-ignores-backlog` | The same fault: the wait that it puts in has ended, so the boot counts in the same call. |
| `no-datagram-bar` | The same fault, and now one named test must catch it. |
| `supervisor-skips-probation` | The same fault. Its test looks at the member's port, so no checksum can hide it. |
| `bug-recovered-not-copied` | The same fault. Only the simulator catches it, first at seed 1000000000439, and seeds move. |

With the stricter checks, 3,000 ordinary and 9,000 mixed seeds gave no false alarm and no wrong answer.

**Mixed seeds lose more connections than their ceiling assumes.** 20 of the 9,000 from 70,000,000 lost one outside a restore, where [F4](bugs/F4-simulator-bounds.md) had 4 of 8,000.
The first 3,000 had 11, so `make explore` fails there with its ceiling of 10. The unchanged simulator loses the same 11. Of the 20, 17 were dropped as `no_flow`, two as `unconfirmed` and one as `ingress_denied`.
The cause of the rise is not known, and the ceiling was not changed.

## The checks that changed with B160 to B164

Someone who had not written them reviewed them, and undid each part of each fix in turn.

| check | verdict |
|---|---|
| The simulator's epochs | As strict. Seeds below 100,000,000,000 in each kind draw no further random number, and keep their ceilings. The new range fails on any wrong answer or late change, but CI sets no ceiling on its lost connections. No backup there lacks a gateway, so it is no test of these leaks. |
| `two_that_were_away_together…` | Stricter. It has the same history, and must now pass. The other's word comes from `report`, as it does on the wire. The part that stays open has an expected failure of its own. |
| Other unit tests | Only shared functions changed. Eleven of thirteen undone parts failed a test. Of the other two, the time that a restart keeps now has one. No unit test checks that `report` is what a gateway sends. |
| `gateways_away_for_an_epoch` | New, and it takes nothing from another. It could have passed without sending a reply, after a slow restore, and is now incomplete then. Seeds 1 to 5 pass. Two more ways leaked: [B220](bugs/B220-vouched-disks.md) and [B221](bugs/B221-answer-without-config.md). |

## The tests that changed with B150 to B154

Someone who had not written them planted these faults, and ran seeds 63219134 and 5000052014836.

| fault | `early-reuse` | other tests |
|---|---|---|
| the gateway ignores what hosts name, or forgets it in service | caught by the first seed | caught |
| it claims to withhold everything, or the right claims, and carries them | caught by both | caught |
| it does so only for ranges, or only inwards | caught by both | caught |
| it does so only outwards | passes: the seeds send none | caught |
| the relay names the wrong ports, or no ranges | caught by the first seed | caught |
| it names no floating IP, names kept ports too, or does not say what it has not seen | passes | caught |
| a later fragment passes on a lost address | passes: the simulator sends none | only by a new one |

- `early-reuse` is as strict: it excuses a claim where it excused an address. `carried` would not judge a later fragment on a shared address, but meets none.
- **The second seed has moved.** Its address now stays with one tenant, so it no longer fails when names are ignored. The first does.
- `and_so_does_one_whose_relay_has_not_named_the_address` is **weaker by itself**, since its host is now told what the fix says, where it was told nothing. With the two tests of B152 in `revocations.rs` it is as strict: each fails if the relay, or the agent, does not say that.
- `they_keep_the_public_addresses_*` is as strict. It expects an entry where a VM loses an address that another has, and still none before a loss or after `released`.
- The packet-size test was as strict, but allowed only for honest entries and left out the fleet's testimony. It now fills real pages, with forged entries too, and fails without their limit in bytes. Its reviewer made that change.

## A second look at those, and at the calls to withheld addresses

By someone who had written none of them.

| check | verdict |
|---|---|
| The packet-size test | At least as strict as before B150. The limit is the same 1,200 bytes, for the longest entries and every optional field that a page has, and it fails if a page may have 1,100 bytes of entries. B331 added its field to it. |
| `probe_withheld` | Stricter, and it excuses nothing. A gateway that carries withheld ports inwards fails both seeds above with it, and neither without. It calls only the last port of each claim. |
| A hairpin's source | It only adds a way to fail, and gave no false alarm in 3,690 seeds. But it is unproven: a gateway that lets VMs send from withheld ports passed both seeds and 3,150 others, in which gateways withheld something only twice. |
| A later fragment's owner on a shared address | No test needed that check. `nor_on_a_range_that_it_has_lost_since_the_first_fragment` now fails without it. |

## The tests that changed with B180 to B182

Someone who had not written them reviewed both, by planting faults.

`a_new_host_that_forgets_that_it_ran_the_vm_does_not_trust_the_old_hosts_flows` **is as strict**. In both forms it fails if the host forgets that a move was prepared, clears its doubt whatever the old host says,
or walks past a reboot. It now also fails if the gateways' word is not checked.

`World::arrival` was wrong: it read one receiver's packet by another's framing, and failed a sound run. Both forms catch a copy for the same receiver, for a VM or for the outside.
But by that accident the old one caught a stray packet for a VM beside one for the outside in both chaos tests, and the new one **only in one**. Neither caught it beside another VM's.
Each packet among several must now be for the VM that gets it, and both tests catch both.

## The stray packets of `World::arrival`

Someone else reviewed that last change, by planting packets. It **is stricter**: both chaos tests catch a copy, and a stray packet for a VM beside another VM's or the outside's. They pass 1,000 new seeds without a plant.
Neither caught a VM's packet that also left the cloud. Now no packet for the outside may have a private address, and both do. Its reviewer made that change.

`restore_of_forgotten_ports` failed in one run of three. Its guest was answered on a port from the top, so nothing rested and `status` was right.
The scenario had a race, and was replaced ([B292](bugs/B292-guest-that-spoke-too-late.md)).

## The tests that changed with R50's second fix and B200 to B203

Someone who had not written them reviewed them. R50's three former expected failures keep their histories and now demand the 3 s: that is stricter. The model's new kinds of relay leave the older cases as they were.

`nor_does_one_that_was_paused_and_reads_old_heartbeats_first` had not changed, but **its control no longer showed what a gateway does**. It ran no round of probes, so the gateway did not know that it had a peer, and carried a free address at once.
Since B200 a real one waits for the others' reports. The test now runs a round, and tells stale config from current by free ports. Then the other gateway reports, and the address must pass unless changes were skipped.
It fails if old heartbeats count as new, if only those that are slow to apply do, if new ones never do, and without B200's fix.

## The checks that changed with B230

Someone who had not written them reviewed them.

| check | verdict |
|---|---|
| Four expected failures of B100 that now pass | Honest, but narrower. Each has its old history and one new input, the keyring's word. All four fail if the gateway ignores that. Without the word each now demands service, as after one plain restore. That case stays open: `an_epoch_that_nobody_names_is_noticed` is the old test of a lone gateway, unchanged, and now stands for all four. |
| `gateways_away_for_an_epoch` | As strict. The first seven ways have the same faults and times. With the build from before the fixes the new ways led 1,330 and 617 replies to another tenant, and with the fixes none. The ninth waits 4 s before the gateways come back, so it does not test a late word. [B230](bugs/B230-nobody-named-the-missed-epoch.md) has runs without that wait. |

## The checks of B290 and B291

Someone who had not written them reviewed them.

| change | verdict |
|---|---|
| [B290](bugs/B290-lock-in-a-forked-child.md) | Sound. Its test fails without the unlock. No two agents can share a folder: the lock ends where its file was closed before, an agent keeps it until it exits, and one that is refused unlocks nothing. |
| [B291](bugs/B291-store-that-never-filled.md) | As strict, and deterministic: 7 MB of writes must fill 4 MiB while nothing compacts. It passed 100 of 100 runs on a busy machine. With the squeeze taken out and its warning left in, it fails with "never happened: a write is saved". It now always meets a full store, so it is no test of the squeeze at three quarters, which it never demanded. |

## The simulator's guests that answer a probe (B280)

Someone who had not written the change read it, and ran it. No check or excuse changed, and only a running guest on the probing host answers.

- It was **weaker in one point**: a guest sent a late RARP before its answer, so an answer could never overtake one. Its reviewer took that out.
- 4,600 seeds from 85,000,000 were then clean. They had only 21 answers, so the simulator has kept its silent guests, but is a weak test of the probe. No guest there ignores one: a unit test has that (B282).

## The tests that changed with B250 and M1's second fix

Someone who had not written them reviewed both, by planting faults.

`nor_does_one_that_was_paused_and_reads_old_heartbeats_first` **is as strict** about heartbeats. It fails if old ones count as new, if only slow ones do, if new ones never do, without B200's fix, and if free ports always or never rest.
Its last check does not show why the address rests: it passes if a gateway that has skipped changes takes its list of addresses for complete. Four other tests catch that.

`rewriting_the_log_leaves_no_memory_behind` **is stricter**: the limit for one heap is the same, with more data. It fails if `mallopt` or `malloc_trim` does nothing.
It reads no clock and runs alone in its process. It passed 100 of 100 runs on a busy machine, and without `mallopt` it kept the same 3,236 KiB three times. Its figures do depend on glibc.

## The simulator's check of B293, and the hung relays of B410

Someone who had not written them reviewed both, by planting faults.

**Seed 67021737 was a false alarm.** The packet was from the VM that had the range, both in the store and at the gateway. The range's earlier VM had been deleted 6 s before. The packet left after the frame that ended the doubt.

| planted in the gateway, on seeds 67021737 and 67021178 | old check | new check |
|---|---|---|
| It carries inbound packets of what it withholds | both fail | both fail, at the same moments |
| The same outbound | both fail | both fail, at the same moments |
| The same only for packets that a frame releases | the second fails | the second fails, at the same moment |
| It ends a doubt one version early | neither | neither |
| It forgets every doubt at any frame | both fail, the first as without the fault | neither |

So the check is **as strict about what a gateway says that it withholds, and weaker in one point**. A doubt that ends too early now fails only if the claim has a rival, as it always did between batches. The old check saw it if a packet happened to wait.
Only 4 frames in up to 600 ordinary seeds ended a doubt, so the simulator is a weak test of that. A list that shrinks and grows back within one batch would not be shown again, which never happened in those runs.

**The check was then tightened**, and a third person planted faults again. On seed 67021178 it now fails at the same moment as before B293 if the gateway forgets every doubt at any frame, at a frame that ends one,
or only for the packets that a frame releases. The first two passed before the tightening. Seed 67021737 passes with and without them, and the old check failed there only by its false alarm.
So it is **as strict as before B293 for any claim that the store no longer has**. It lets pass only a claim that the gateway has stopped withholding, and that the store gives to the same holder in that moment.
A list that shrinks and grows back within one batch still leaves such a claim unwatched. In 200 ordinary seeds from 93,000,000 neither check saw the first fault, so the simulator stays a weak test of it.

**The relay model is stricter.** A slow relay that hangs now takes connections, so the agent gets no quick redial there. Only B410's two tests reach that case. In the old model the open one does not show its bug.
Taking out B410's fix or B411's fails the test of each. Taking out the quick redial fails the same five tests in both models. B411's limit went from 8 s to 3 s.

## Reviewers' own changes

Three reviewers tightened a check themselves. Someone else then read each change, and found that it only adds ways to fail or rules of the product: `World::arrival`'s check of packets that leave the cloud,
the simulator's calls to withheld addresses, and the model's rules for B173, B213 and B215.

## The test that changed with B420

Someone who had not written the change reviewed it, by planting faults.

`hosts_that_have_all_rebooted_still_name_the_epoch` **is as strict, with one new input**: each host gets back what the agent writes to its config disk. Real processes showed that the file is there after a power cut.
It demands eight dark tenths of a second where the old form demanded one, after two reboots, with and without an address, and service afterwards. It fails if the note is empty, has the present epoch, or is not taken back.
The old form stays unchanged, as the expected failure `hosts_that_have_all_lost_their_disks_still_name_the_epoch`. Like that, it reboots hosts only after they have had the second restore. The other order failed ([B440](bugs/B440-host-off-during-the-second-restore.md)).

`so_do_hosts_that_were_switched_off_during_the_second_restore` **is stricter** than as an expected failure, by a review of someone else. Its input is the same.
It demands eight dark tenths of a second instead of one, and service afterwards. It fails if the latest epoch is not noted or not taken back.

## One checker

Two checkers had a sandbox, guests and traffic each, and together took so long that neither was run whole. Two scenarios of `tests/promises`
had come to fail unnoticed: an agent no longer moved its tables back into a run folder that had room again, and one claim about restores was out of date.

| option | result |
|---|---|
| Move the scenarios as they are | It keeps two sandboxes, and their traffic escapes the contract's judge. |
| Keep only those without a like episode | Most had one, but with a limit of 4 to 8 s where the scenario had 0.4 to 2 s. That would have loosened them. |
| Rewrite them as episodes, at their own limits | Chosen. 55 scenarios and 18 paired faults became 40 episodes. |

`tests/machines` took the emulated load and its checks, as their only other user. So only that now reads agents' apply logs and captures.

We took the machine for the reason that an episode needed a core. It was a TCP probe that spun on a writable socket: the checker used 52 to 61% of a core
in the episodes that met it, and 12% in the others. The checkers of all jobs also shared one session's part of the CPU, while each node had its own.
With both mended, four cores play six episodes at a time.

## Seed 6101, with the upgrade from 0.2.0

162 episodes took 22 minutes with 7 jobs, and 86 minutes of CPU: 154 rows kept, and rows 17 and 26 broken by one TCP connection in `full_storm`. That connection stopped
when its own host's table was torn, which row 26 allows. But `hosts_since` looks at a guest's last four visits, and two moves that were called off had filled those.
`wrong_clocks` lacked libfaketime and `ports_used_again` lacked CPU, so both were incomplete.

The check now goes by the hosts that have had the guest's device since the connection opened, so an earlier host is no excuse either.
With that, `cf8b3dca` passed all 163 episodes of that seed.

## Two changes to the simulator's checks of balancers

Someone who had not written them read both. `d850096a` **was looser**: it excused every boot, and never judged the new socket. `bc88e54d` mends both.
`0de06a4e` is as strict for the old pools, but lets a pool that goes by load pick a backup at any time. A host test now covers that.

## Seeds 7301 to 7303, on 68a820b1

They ran side by side with 7 jobs each, beside the release's other checks, at load averages of 200 to 650. That was a mistake: they took 38 minutes, and one episode in seven was starved.
[The results](#what-the-three-seeds-broke) are below. The load found five faults of the checker:

| alarm | what the record showed | change |
|---|---|---|
| A floating IP led to a former owner. | The restore took 46 to 49 s, and erased the claims of that time. The receiver had claimed the address during the backup, and got it 10 s or more after its last owner. The hold-down is 3 s. | The backup's possible owners count. The same two records then pass. |
| 3,476 datagrams were over 4 s late. | The sniffer was read late, behind bulk streams. The echoes of 3,460 were back in time, and 16 had none. | Ages end at the kernel's timestamp. Three new runs had no late one, but were starved. |
| A tracer took one hop twice, in one of those runs. | The underlay's sniffer was a minute behind, and lengths had come round again. | Hops go by the kernel's timestamp too. One new run had no such alarm, but was starved. |
| `paired_faults` had no traffic to judge. | Every connection had touched one of the two lost hosts. | Four more connections. |
| A packet passed a deleted stateless rule. | It was the server's repeated reply, under an egress rule that stays. | None yet. The check should count only requests. |

Repeating 88 failed or incomplete episodes was given up, because the first 11 were starved again. Of eight failed ones that were then repeated, two passed, four were incomplete,
and `nat_at_boot` and `rollbacks` were late again. Those two and `gateways_lose_links` then passed with seed 7303, on `cf8b3dca` and `68a820b1` side by side, at a load average of about 160.

## The results of 0.3.0, and of 36fdad74

All ran on one busy machine of 32 cores. Its load average was about 80 for the first, and 100 to 650 for the others.

| check | commit | result |
|---|---|---|
| `make contract`, seed 7311, by somebody who wrote none of it | `36fdad74` | Of 167 episodes, with 1,798 faults and 5.0 million packets, 164 passed. One showed [a bug that is fixed](bugs/0.3.0/CA5-called-off-process-takes-the-table.md), and [two checks were out of date](bugs/0.3.0/checker-out-of-date.md). Played again, `migration_storm_with_gateways` **breaks rows 5, 7 and 16** by [a known bug](../docs/known-issues.md#a-new-public-port-after-3-minutes-of-drops). 63 of the list's 266 rows were not judged. |
| `make contract`, seeds 7301 to 7303, with the upgrade from 0.2.0 | `68a820b1` | **All three seeds failed.** Of 501 episodes, with 5,334 faults and 13.9 million packets, 405 passed and [19 broke a row](#what-the-three-seeds-broke). 77 were incomplete, nearly all for lack of CPU. Leaks of IPv6, shared networks, balancers, metadata and DNS were not judged in those. 16 of the 177 rows were not checked. Both episodes of features together without random faults passed with each seed. |
| `make explore`, all kinds, from seed 9,000,000 | `68a820b1` | Of 108,550 new seeds, **2 gave a wrong answer,** and none a late change. Both are UDP that changed members, and `fe9fce96` mends one. **3 lost a connection** or a first try, and 5 more did in a restore. |
| The same, from seed 9,100,000 | `fe9fce96` | Of 97,500 new seeds, **1 gave a wrong answer,** and none a late change. **7 lost a connection** or a first try, and 6 more did in a restore. Both sweeps together lost 0.5 in 10,000 outside a restore, and the goal is under 1. The checks have [excuses](../crates/lab/sim/README.md#what-is-not-a-wrong-answer), and [the journal](load-balancers.md#what-larger-sweeps-found) has rates without some of them. |
| `make upgrade`, from 0.2.0 and back | `68a820b1` | With seed 1, its 6 episodes had 142 faults and 126 moves, and broke nothing. With seeds 2 to 7, `rolling_upgrade` kept every connection in the upgrade. **Two of its six rollbacks broke row 65:** each lost one TCP connection, of a guest with a move under way. |
| `make linearizability`, seeds 1 to 3 | `68a820b1` | All 29,467 operations are linearizable, with three and five store members. |
| `make model` | | [Its page](../crates/lab/modelcheck/README.md#what-is-checked) has the searches. None finds anything wrong, but six of them leave out [a known bug](../docs/known-issues.md#a-second-port-beside-a-lagging-gateway). |

### What the three seeds broke

| episodes | runs | rows | what happened | cause |
|---|---|---|---|---|
| `features_in_a_storm` | 2 | 17, 21, 171, 210 | One balanced UDP flow stayed silent after a gateway's restart. | The history fits [a bug of 0.3.0](bugs/0.3.0/K33-two-members-list-a-flow.md). |
| `removals` | 1 | 12, 71 | A connection's replies passed after its route was removed. | Fixed in 0.4.0. |
| `rolling_upgrade` | 1 | 65 | A rollback lost one TCP connection. | A known bug. |
| `balancer_monitors_and_limits` | 1 | 174 | Listeners took 28 connections where their limits allow 24. | One member's host started 0.3 s after the other's. Fixed in 0.4.0. |
| `gateways_lose_links`, `nat_at_boot`, `rollbacks`, `two_dead_members` | 7 | 54, 56, 61, 79 to 81, 90 | Traffic or writes resumed up to 0.5 s late. | Probably the load. Two failed again when repeated, and each passed once the load had fallen. |
| `full_size_store`, `paired_faults` | 5 | 4, 16, 25, 92 | Nothing: the records show false alarms. | The checks were wrong, and are mended. |
| `stateless_groups` | 2 | 206 | A reply passed that a remaining rule allows. | The check was wrong, and is mended. |

Six episodes were incomplete with all three seeds. Played again with seed 7301, they passed.

## The tests that changed between 777e8ba8 and 23c37e21

Somebody who wrote none of these changes read them, and ran none of them. This table has those that are looser.

| change | what now passes | verdict |
|---|---|---|
| The simulator lets [a server's held packet](bugs/0.4.0/a-held-answer-and-a-later-rule.md) pass by an earlier version. | A packet that was allowed after its host had read it, if its client is on that host. | Justified. Rows 24 and 71 allow 3 s, and between two hosts the same wait already passed. The first version also excused packets that left the host, and was narrowed. No check bounds that wait. |
| Row 78 and `docs/promises.md` count each DNS query as a connection. The benchmark's short UDP exchanges are now queries. | A live socket gets a second public port after a loss of state, and a late answer may reach another socket of its VM. | **Not justified by the promises as they stood.** Rows 5, 7 and 16 have no exceptions, and [the journal](zones.md) had refused this for that reason. The benchmark's oracle was unchanged. **All of it has since been [taken back](zones.md#dns-beside-a-dead-gateway).** |
| The simulator and the benchmark know a host's reset. | Any bare reset that matches no connection of its receiver, even at another tenant's VM. It used to count as corrupt or damaged. | **Looser than is needed.** Both catch a reset of a connection that then goes on, in the benchmark only at the caller. Neither would see one that leaks. They should count a reset as wrong if its receiver has never had that tuple. |
| `differential.rs` knows an answer by its addresses. | An answer from any port, or from the outside, in a flow whose call the rules allow. | **Looser than is needed.** The manual asks for the same project, a right to the address, and a way to the callee. Only directed tests guard those. [They held on real processes.](bugs/0.4.0/floods-and-ordinary-traffic-from-outside.md) |
| Row 26 and `no_resets` allow a reset after a host has lost its flows. | A reset after a reboot or a loss of state on any host that either guest has had since the connection opened. | Justified for the guest's host at the time of that fault, since row 7 already drops such a connection. **Looser than is needed** for a host that the guest had left, or came to later. |
| Row 86 lets a flow be replaced that a peer has opened and that has had one exchange. | Its loss at a quota or in a full table. | Weaker. The five promises allow that drop. Row 85 has the same exception, and does not name it. |
| Row 28 stops traffic between projects beside a gateway that has a relay. | More drops on a host without relays. | Justified, since row 4 comes first. |
| A steady relay that freezes alone is left within 130 ms, where it was 70. | 60 ms more. | Justified. No promise names that time. The test now also requires that a stall of 100 ms moves nobody, and two relays keep the 70 ms. |
| Two tests of pauses wait 500 ms after the pause. | A woken host holds its packets for that long. | As strict about expiry, which they test. Row 28 says that no packet waits for the control plane, and does not name this wait. |
| Row 88 is unchanged, but an interim copy now confirms an agent's config. | A config from one member's log. | Weaker in effect. It keeps rows 16 and 19 only if some disk that is heard shows the latest write. |
| `flows_expire_by_their_state` waits five days. | A longer life. | Justified. Row 85 is a least time. |
| The API's generated tests. | A `provisioning_status` that changes without a revision, and a NAT range that outlasts its router's last route. | The first follows from proxies. The second is narrow, and touches none of the five promises. |
| Octavia's suite waits 30 s for a build, where it was 5. | Slower builds, also without proxies. | No promise names that time. |

These are as strict as before:

- **The store's rollback tests** kill etcd where probation used to restart it. They still require that the member waits and that no write is lost, but no longer that it says why. Three tests were deleted with that restart. The test of a member without a guard is unchanged in substance.
- **The datapath's tests** take only the exact reset to a segment's own sender for a drop. Other port numbers, a fourth NAT address and a second copy of a DNS flow are exact figures of the new design.
- **Case V9b** heals its host if nobody got the datagrams, and still fails if the former owner gets one, before or after. The case of a stranger at a carrier only reads a greeting first.
- **The promise checker** finds a tracer at the end of a shared datagram, and lets a proxy's host hold its tenant.
- **The benchmark** reads the same fields back, from two servers. Its hosts now start after the load, so they no longer follow that load as changes. Only the new `power_cut` event has a new excuse, which is for drops, and has no limit but the run's end.

Row 56, `corvale-zones`, the tests of the verdict cache and the mutants are stricter. `lost-tables.toml` is new, and fails.

## Seed 41001, on a2d41ff2

Somebody who had written none of the code ran the whole check. It took 29 minutes with 7 jobs, at load averages of 130 to 340. Of 166 episodes, 157 passed.
The six episodes of the upgrade from 0.4.0 passed too. Since `a81af016` the whole check had not been run, and `make smoke` plays only the first 12 s of most episodes.

| episodes | rows | what the record showed | cause | change |
|---|---|---|---|---|
| `guide_new_secret` | 10, 28, 64, 96 | Connections were silent for up to 7 s, each until its host got a new certificate. | **The product.** The old certificate reaches no relay and no carrier. So the first revocation puts that host below the floor of the agents that are back. | The guide closes the API, and does the gateways last. The episode is unchanged, and still fails. A second one follows the guide, and passed. It has no shared network, so the gateways' order rests on the documents. |
| `balancers`, `features_together`, `features_together_as_a_guest` | 4, 9, 170, 210 | A guest's TCP connections to a deleted member were reset. | The check was older than the resets. | Only those may be reset, and `balancers` now demands it. |
| `runtime_folders_full` | 16, 26 | A connection was reset whose table the episode loses on purpose. | The same. | The episode records that restart as a loss of state. |
| `members_in_turn`, `paired_faults` | 11, 15 | Lists were answered while the members were cut off from each other, but not from the API server. None was stale. | The check was older than [the read in one round trip](reads.md). | **Looser:** a read may succeed in an outage's first 3 s, if its server reaches most members. It is still judged for staleness. Writes are judged as before. |
| `paired_faults` | 8, 32 | A gateway sent two packets of a tracer's length to a third host, 0.6 s after that tracer had gone from host to host and arrived. | Probably a bulk stream's repeated segment. That host had such a stream, and the other gateway had just been cut off. The record lacked the ports, so this is not proved. | Hops have their header's ports. One that names no tracer's port is left out. |
| `full_size_store` | 14, 47 | Five of 1,500 moves got 503, and the restore took over 90 s. | Lack of CPU. The members had about a third of a core each, and took the lead from each other at least seven times in four minutes. | None. It passed when it was played again. |
| `ports_used_again` | | The checker stood still for 6 s. | Lack of CPU. | None. It was incomplete once more, and passed at a load average of 110. |

The six mended episodes passed with the same seed. [A second reader](#the-tests-that-changed-after-a2d41ff2) has checked these changes.

`damaged_member` had passed without judging row 132, because no read succeeds beside the dead member. It now reads once the member is replaced.
`no_resets` now excuses a reset only by a loss on a host that has held the connection since its last answer. On the same 166 records, that raised no new alarm.
The simulator and the benchmark still ignore a reset that matches no connection.

Moves and DNS queries changed after that commit. A build with those changes, which was no clean commit, passed 18 episodes of moves, storms and NAT with seed 41007.

### Fast change

No episode made more than about 20 changes a second. `churn.py` aims at 400, half of them in one tenant. Its ports are in the guests' own networks and groups, and each deletion raises a floor.
The busy machine allowed about half of that rate, so **400 a second were never held.** No run broke a row.

| episode | seeds | changes a second | in the busiest second | notes |
|---|---|---|---|---|
| `churn_storm` | 41002 to 41006 | 207, 216, 229, 198, 257 | 304 to 360 | In the first four, 86 faults, 647 rules with traffic, and 226 boots. A first run, at a load average of 300, made only 58 and was incomplete. |
| `churn_through_power_cuts` | the same | 112, 97, 165, 91, 302 | 205 to 518 | Under 100 counts as incomplete. The first two figures include the outages, which the count now leaves out. A run before these made 64, and broke row 29 by a mistake in the episode. |

In the second, the store's leader stays dead after the cut, and another member lags. So the last writes are on one living disk. An old disk is left to `power_cut_with_a_dead_member` and to the cases.

### Cached verdicts

The usual load sends every 200 or 250 ms, and a verdict is cached for 250 ms. The judges also sample versions only five times a second. So a verdict that outlived its rule would mostly have passed unseen.
`cached_verdicts` sends every 20 ms, on hosts with four workers, and counts each packet that was sent after both hosts had the change. It takes away nine things, between two hosts and within one, and then moves both ends.

Five seeds found nothing. No mutant of the cache was built for it. In place of one, each change was made 100 ms after the moment that the episode counts from, and all 18 facts then failed.

### The rows, against those of 0.4.0

| rows | change | verdict |
|---|---|---|
| 26 | A connection may be reset once a host has lost its flows. | Weaker, on purpose: such a connection used to hang. |
| 28 | A host may wait after a pause, stop between projects, and lose a tenant below its floor. | Weaker, on purpose: rows 4 and 71 come first. It is why replacing the secret now costs traffic. |
| 85, 86 | A flow that a peer has opened may be replaced until its second exchange. | Weaker, on purpose, against floods. Idle TCP lives longer. |
| 96 | The daily rotation passes an agent that has been absent for a day. | As strict for connected agents. Such an agent talks to no other until it has reached a relay. |
| 56, 65, 323 | VMs talk again after a power cut. The exceptions for 0.2.0 are gone, with the upgrade from it. | Stronger, or the same. |
| 78, 143, 320 to 322 | Row 78 has its old words again. The others are reworded. | The same. |
| 48, 88, 149 | None. | Their pages now name conditions that the rows lack: 2 s after a relay's failure, an interim copy, and a closed API. The rows stay as they are. |

Rows 211 and 330 to 363 are new, 29 in all. The checker judges only 211 and a part of 350 by number.

### The results that this run replaces

| check | commit | result |
|---|---|---|
| `make contract`, seed 723661, by somebody who wrote none of it | `a81af016` | **It failed.** Of 167 episodes, with 1,802 faults and 4.7 million packets, 164 passed, and none showed a wrong answer. Two broke rows 17 and 59, since [a lost store waits for every host](../docs/known-issues.md#a-lost-store-waits-for-every-host), and were not played to their end. In one, [the check was wrong](bugs/0.3.0/checker-out-of-date.md#seed-723661). With seed 7311, `migration_storm_with_gateways` **breaks rows 5, 7 and 16** by [a known bug](../docs/known-issues.md#a-new-public-port-after-3-minutes-of-drops). |
| `make upgrade` from 0.4.0, seed 3314 | `3223d004` | All 6 episodes passed, with the plain programs of both. |

## The tests that changed after a2d41ff2

A model that had written none of them read each change to the checker, the simulator's checks, the benchmark's verdicts and the cases.

| change | was the old check wrong? | can a breach pass now? |
|---|---|---|
| A guest's TCP connection to a deleted member may be reset. | Yes: "Lost connections" and row 350 promise that reset. The tenants' page on load balancers still said that none is sent, and is mended. | Only a reset of those same connections in the moment between their marking and the deletion. Outside clients, and connections that only lose `allowed_cidrs`, still may get none. |
| `runtime_folders_full` records a restart as a loss of state. | Yes: the agent's page says that a file which is unsaved at a restart is lost. | No. It covers one host and the last restart. The restart before it, with saved tables, is judged as before. |
| A read may succeed in an outage's first 3 s. | Yes. Row 11 is about writes. A majority that is still in the leader's term has elected no other leader, so such a read is current. | No. The read is still judged for staleness, and fails the check if its server lacks most members. |
| `no_loops` leaves out hops that name no tracer's port. | Probably. The record that raised the alarm lacked the ports. | Only a loop in which an agent readdresses a tracer to ports that no tracer uses, and delivers it nowhere. A redirect keeps its ports. The offsets match the tunnel's page. In two new records, each of 3,931 hops named a tracer's ports, so none was left out. |
| `no_resets` asks which host held the connection. | It was too loose. | It is stricter. |
| Versions are compared within a tenant, and addresses within a subnet. | They assumed one tenant and one network, which the new episodes do not have. | No. The older episodes write those ports to one network of one tenant. |
| The churn's control counts only seconds with a saved write. | For the power cuts, yes. For the storm, no. | **Yes:** a run in which the store worked for one busy second counted as complete. The storm is now judged over its whole time again, and the power cuts over at least 21 s. |
| `guide_new_secret` has a twin with the API closed. | No. | No. The old episode is unchanged, and still fails. |
| The benchmark forgets the retransmissions of an exchange that was given up. | Yes: they were counted against two exchanges. | No. The exchange that was given up is reported first, as unanswered. A connection's first exchange never takes this way. |
| Row 78 and the benchmark's datagrams are those of 0.4.0 again. | | No. The row is stricter. |
| The simulator counts each SYN that a member's host has delivered toward a listener's limit. | Yes: a connection counts from its first packet, and for 30 s if it is unanswered. | The check of too many connections is unchanged. A refusal is excused more often, but only if the statistics show the listener full too. One connection may now hold a place at two members for 35 s, which the tenants' page does not say. |
| The cases are regrouped, and 27 scripts keep their host stale. | Those hosts had stopped being stale. | No. There were 769 cases and 40 expected failures before the regrouping and after it, and its diff changes no limit. The rigs that were merged were not compared line by line. |

With the tighter control and seed 41001, on the programs of `a2d41ff2`, `churn_storm` passed with 19,418 changes in 92 s. `churn_through_power_cuts` met the control with 6,446 changes in 37 s, and broke no row.
But it counts as incomplete, because the checker got no CPU for 11 s of 79, at a load average of about 160. Nobody has seen the tighter control fail.

The same reader went through the product's changes since that commit, by reading alone. It found no leak, lost write, second translation or panic.
It found that a starved host, which now refuses new connections before its queue, took three other kinds of packet for new connections: broadcasts and multicasts such as VRRP's, neighbour discovery and DHCP on their way to a port, and datagrams that a middlebox hands back. `b2d49ac1` lets those queue again.

## The manual's table of results, before the release's own

All ran on one busy machine of 32 cores, at load averages of 130 to 340 for `a2d41ff2` and mostly of 40 to 90 for the others. **They were not run on one commit, and none on the release's last.** Moves and DNS queries have changed since `a2d41ff2`. The other commits are older, and `a81af016` lacks over 50 changes to the code.

| check | commit | result |
|---|---|---|
| `make contract`, seed 41001, by somebody who wrote none of it | `a2d41ff2` | **It failed.** Of 166 episodes, with 1,798 faults and 5.1 million packets, 157 passed, and none showed a leak, a lost write or a second translation. One broke rows 10, 28, 64 and 96, since [hosts are cut off while the secret is replaced](../docs/known-issues.md#hosts-are-cut-off-while-the-secret-is-replaced). In six [the check was wrong](promise-checks.md#seed-41001-on-a2d41ff2), and they pass now that it is mended. Two lacked CPU, and passed when they were played again, one of them at the second try. |
| Its three episodes of fast change and of cached verdicts, each with five seeds | `a2d41ff2` | None broke a row. The storms had 200 to 260 changes a second, and the power cuts 90 to 300. Two of the five runs with power cuts count as incomplete, because they made under 100. |
| `tests/cases/promises/all.py` | `a81af016` | 15 of 16 episodes passed, and in one the check was wrong. The list then had 266 rows. Of those, 42 were judged neither by it nor by `make contract`, and many others only in part. |
| Those 42 rows, by somebody who wrote none of the code | `60349ff8` | Rows 158, 236 and 240 were broken, and so were 16, 71, 170 and 171, by nine bugs. Eight are fixed, and [one is open](../docs/known-issues.md#a-cut-udp-flow-blocks-its-reverse). The other rows held, a dozen only in part. 17 episodes of the checker, with two new seeds, broke nothing. |
| `make explore`, all kinds, from seed 24,000,000 | `a0f4608b` | Of 100,100 new seeds, **8 gave a wrong answer,** and none a leak or a late change. In five [UDP changed members](bugs/0.3.0/flow-changes-members.md), in two [an answer left by source NAT](bugs/0.3.0/answer-leaves-by-source-nat.md), and in one [a port was used twice](bugs/0.3.0/lost-connections-port-after-a-restore.md). Six are fixed. For the other two, and two later seeds, [the check was made looser](bugs/0.3.0/flow-changes-members.md). **18 lost a connection** or a first try, and 2 more did in a restore. That is 1.8 in 10,000 outside a restore, and the goal is under 1. The checks have [excuses](../crates/lab/sim/README.md#what-is-not-a-wrong-answer). |
| The same, 7,000 of those seeds and about 2,000 new ones of load balancers | `a21b2e58` | **One gave [a wrong answer](../docs/known-issues.md#a-udp-flow-changes-members-after-a-host-without-the-hook),** and nine lost a connection. |
| `make explore`, all kinds, from seed 9,200,000 | `10e85daf` | Of 7,000 new seeds, **three delivered [a held answer after its rule had gone](bugs/0.4.0/a-held-answer-and-a-later-rule.md),** which the check now allows, and one lost a connection. |
| The same, from seeds 9,500,000 and 9,600,000 | `23c37e21`; `3223d004` | The first 7,000 gave **one wrong answer,** which is [fixed](bugs/0.4.0/floods-and-ordinary-traffic-from-outside.md), and the second none. **Both runs failed,** since three and five seeds [lost a connection beside a load balancer](simulator.md#lost-connections-beside-load-balancers), and two may. |
| `make upgrade` from 0.4.0, seed 41001 | `a2d41ff2` | All 6 episodes passed, with 142 faults and 110 moves. |
| The same from earlier releases, seed 1 | `a81af016` | From 0.3.0 and back, all 6 episodes passed. From 0.2.0, 5 did. **One rollback broke row 65:** it lost one TCP connection, of a guest with a move under way. |
| The cases | `ab4ed1f8` | Of 659, 608 held, and 48 showed their known bug. The three that need packages were not played. [K60](../docs/known-issues.md#writes-stop-twice-when-two-members-return), P2 and EC16 differ from run to run. |
| `make linearizability`, seeds 1 to 3 | `3c00339c` | All 46,944 operations are linearizable, with three and five store members. |
| `make model` | | [Its page](../crates/lab/modelcheck/README.md#what-is-checked) has the searches. One did not finish. The others find nothing wrong, but some leave out [a known bug](../docs/known-issues.md#a-second-port-beside-a-lagging-gateway). |

## Seed 52817, on 3c011450

A model that had written none of the code judged the whole check, which ran with 7 jobs on a busy machine. **It failed.**
Of 170 episodes, with 1,960 faults and 5.0 million packets, 164 passed, 2 broke a row and 4 were incomplete. 169 of the list's 300 rows were judged.
Each of the 28 checks caught its forgery. No packet reached another tenant, none was mistranslated, and no saved write was lost. `MG_PREVIOUS` was not set, so no upgrade from 0.4.0 was played.

| episode | rows | what the record showed | cause |
|---|---|---|---|
| `migration_storm_with_restores` | 16, 26 | One TCP connection to the outside was reset. Its guest's move was prepared, the new host lost its run folder, and the guest came 3 s later. | **The product.** A report is believed once, so that host no longer knew the run's parent. [The manual](../docs/internals/nat-state.md#what-a-failure-costs) states this loss, and the known issues did not. The old host was healthy and had the translation, so it is against row 21 too. The older `no_resets` excused it. A directed episode with only that fault lost the same connection, and its twin without the fault passed. Neither is in the suite. |
| `guide_new_secret` | 10, 28, 64, 96 | 28 of 57 series were silent for up to 10.8 s, while hosts had old certificates and tenants deleted ports. | [A known issue.](../docs/known-issues.md#hosts-are-cut-off-while-the-secret-is-replaced) |
| `churn_through_power_cuts` | | Incomplete: 92 changes a second, where its control asks for 100. | Probably lack of CPU. Played once more, it passed with 366 a second. |
| `ports_used_again` | | Incomplete: the checker stood still for 16 s of 98. | Probably lack of CPU. Played once more, it passed. |
| `floods`, `greedy_callers` | | Incomplete: the checker stood still for 4 s of 39, and 4 s of 31. | **Both were incomplete again,** with 5 s of 33 and 6 s of 25, so their deadlines are not judged. Neither showed a wrong answer. Each run's stalls lie within 8 s, so the episodes' own floods may starve the checker. That is not proved. |

The same reader read these changed tests, and ran none of them.

| change | verdict |
|---|---|
| `a_table_from_before_a_restore_is_not_kept_for_another_device` waits 1.1 s more (`32348977`). | As strict. Both assertions are unchanged. The wait lets the first host drop its table, which the control needs. It comes before the restore, so it does not age the table under test. |
| `packets_that_open_no_flow_are_not_taken_for_new_connections` replaces a test (`b2d49ac1`). | Stricter, with 16 checks where there were 4, but for one input. A datagram to port 67 from a port other than 68 was exempt, and now counts as new. The host's DHCP server answers no such datagram. Neither test has IPv6, or VRRP's own protocol. |
| `overload` gets a row of its own among the datapath's layers (`c41d8152`). | Looser, and harmless. `overload` may now import the row that it has left, and uses only DHCP's port numbers. The rule changed to fit the code. Imports still go one way, and no promise rests on it. |
| The simulator's checks after `83c19770`. | They have not changed. |
