# Review of the fault tests that changed with reboots, restores and shedding

**The problem.** A fault test may be replaced only by one that is as strict, and its author may not be the judge. Between 0.2.0 and
0.3.0 the [three rules](three-rules.md), the gateways' MED and the new rule for shedding changed 66 files of checks.

**What was read.** The whole difference from 70bddfae to 90d59fd1 in `tests/{contract,promises,machines}`, `workloads`, the simulator's
checks, scenarios, world and seeds, the benchmark's verdicts, eight of the tests on real processes, four of the host's tests, and
the API's consistency check. NAT's runs and terms were left to another review. Only two tests were run, both named below. The mends were read, and not run.

**What counted as a cause.** A rebooted agent waits. An epoch waits for every gateway. A restore is a move of a floating IP, and may end NAT
connections. A gateway in doubt stays announced. An agent sheds only when delay and bytes agree.

## Looser without a cause

| test | what was looser | what would be as strict | outcome |
|---|---|---|---|
| promises: `rolling_upgrade` | The lines that open TCP anew had landed in another scenario, where their variable did not exist. So no live TCP was judged once the hosts were rolled back. | Move them. | Mended in e7261ae7. |
| contract: `rolling_upgrade` | All long TCP was stopped before the first host's rollback, while row 65 still promised that it survives. | Excuse only that host's connections, and let them go on sending. | Mended in 474485e3. Row 65 now states the loss. |
| simulator: the audit in the outage | One reboot beside one dead relay skips the whole audit: by the odds of the draws, in about a fifth of all runs. | Excuse only the rebooted agents' calls. Demand that runs reach a reboot beside running relays. | Mended. A gateway that waits still excuses every public call. |
| host: `a_sender_sheds_for_a_peers_full_link_...` | Its delay rose from 90 to 150 ms each way. **Run with 90 ms, it fails,** although the onset is still a round trip of 100 ms. | Keep a row for 90 ms. | The delay is 90 ms again, for 30 turns where it was 20. A sender now waits to be told of the full link, so it sheds later than in 0.2.0. |
| host: `gateways_that_all_lose_as_much_stay` | It tries losses of 20 and 50%, and not 100%. Run with 100%, both gateways stay announced, with a MED of 200. | Assert that. | Mended: `gateways_whose_probes_are_all_lost_stay_announced_alike_and_forward`. |
| linux: `late_replies_to_a_range_that_a_restore_erased_...` | It sends the late replies at the first drop of any of three kinds, so perhaps before a wrongly granted range is in use. | Go on calling, and assert that the server hears no call. | Mended. |
| promises: `restore_then_gateways_reboot` | One gateway is off during the restore, where all were. The outage has a cause, but the search for a leak went with it. | Add a round with all of them off. | Mended. |
| promises: `restore_after_gateways_reboot`, `storm_of_restores` | Their quarantines are cut to 4 and 2 s. Rows 79 and 84 did not mention those waits. | State the waits in those rows. | Mended. |
| contract: `let_epoch_open` | It heals the relays without a word if the epoch stays closed for 6 s, so one dead relay could hold it up unseen. | Heal only if every relay has a fault. | Mended: the epoch must now open within 20 s. |
| promises: the mended config disk | The relays now supply the config, so the last step passes whatever the disk holds. | Compare the disk's log with the running one. | The step now claims only that a deleted rule stays deleted. The unit test `after_a_failure_the_whole_copy_is_written_again` checks the copy. |
| promises: `restore_of_forgotten_ports` | It reads what `status` prints, and no longer its exit status. | Assert that too. | Open. No packet depends on it. |

## Looser with a cause

- Tests that demanded forwarding after a reboot beside a dead relay now demand that nothing passes, and then that traffic returns.
- A packet may wait for 1 s in an agent that is not busy, where the limit was 100 ms. The tests' pauses grew to match. The contract's limit on a late delivery is unchanged.
- The tests of vetoes, vouching, fencing and withheld addresses went with those mechanisms. The main histories of old disks and missed epochs are still played.
- The API's consistency check allows NAT ranges on a router with static routes, by the same condition as the code that keeps them.
- Twelve pinned seeds are gone, because they stopped playing their histories when the guests' draws changed.

**Untested.** One of those seeds was [N72](bugs/N72-missed-move-of-a-floating-ip.md): a gateway misses a floating IP's move, and a restore undoes the move.
That gateway then gives the later VM's replies to the earlier one. This now counts as a move, and no test plays it.
Since 3b4be804 the simulator excuses replies to any floating IP that a restore moves within its tenant, whether a gateway missed a move or not.
So only the gateway's unit tests and one test on real processes check that such an address waits for 4 minutes.

## Stricter

The simulator now keeps an agent's highest version over a reboot, and no longer takes a gateway's word for what it withholds.
The contract no longer enrols or retires agents by hand after most restores, and demands that the restore has left the fleet as it was.
