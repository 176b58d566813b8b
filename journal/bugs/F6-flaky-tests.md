# F6: tests that fail now and then

**How it showed.** About a dozen tests failed in 1 to 20% of runs on a busy machine, and one such failure fails CI.

**Cause and fix.**

| test | cause | fix |
|---|---|---|
| `an_operator_can_vouch_...` and others that run `force-start` | **The product's, by the logs.** The command gave a supervisor 1 s, as supervisors give each other. An order that it had given up could still be obeyed. | The command waits 30 s, and a supervisor waits 5 s for an asker. |
| `fragments_of_two_guests_...`, `late_replies_...`, `dns_outlasts_...`, `a_guest_keeps_its_connections_through_a_rollback_...` | They allowed no loss, but an agent must drop what has waited 100 ms for it. | A packet does not count if the kernel shows that an agent was held up for 100 ms while it was under way, and that agent counted a drop for it (`tests/linux/losses.rs`). Only then is it sent again, at most ten times in a test. The tests of STUN and of forged sources do the same. |
| `late_replies_to_a_range_...` | **The product's.** A gateway counted one `stale_binding`. | See [F10](F10-overtaken-datagram.md). No test excuses that drop. |
| `fragments_of_two_guests_...` | The test's thread stalled between a fragment and its first, which is held for 200 ms. | A counted `orphan_fragment` explains a loss only if the sending was measured as slow. Twenty whole rounds must still pass. |
| the same, and any read with a timeout | Linux ends such a read with `EINTR`, even for the SIGCHLD of another test's command. | The read goes on. |
| `icmp_errors_cross_nat_...` | `traceroute --icmp`, in 8 of 960 runs. Where it was counted (6), the guest's kernel had the reply, while traceroute spun on the socket that had had the errors. | One run for each hop. |
| `a_new_secret_shuts_a_thief_out_...` | It started an agent once the old one's main thread had ended. Another thread still held the folder's lock. | It waits for the last thread. |
| any that starts a bare etcd | etcd ended at once. By reading: its port of 127.0.0.1 had been found free, and was taken before etcd bound it. | Each has a loopback address of its own, and a port that the kernel gives to nobody. |
| `control_processes_on_three_machines_...` | It waited for a leader and then asked again, and that second question has only 0.5 s. | It keeps the first answer. |
| `guests_may_use_their_own_tuples_again` | By reading: a guest with 64 ports may have none free for a moment, which counted as a hang. | The call waits for a port, within the same 20 s, but only while the callers are over 100 ms behind their schedule. |
| `a_wiped_store_is_not_followed_...` | It demanded `Conflict` at the first try. A slow store, just started, rightly gave `NoMajority` or `Unknown`. | The write is sent until it is judged. The store must then be empty. |
| `a_leader_whose_database_is_damaged_...` | A read failed as damaged, on a machine so busy that the sound members were slow. | A read may fail only if the client had left a member out, or the read took 400 ms. Twenty must succeed, and every answer must be right. |
| `copied_damage_in_a_record_of_the_first_release_...` | **The product's, by the logs.** After one slow pass over the keys of 0.1.0, the next came up to 10 minutes later. | That rest is under a minute: `sealing_takes_a_tenth_of_the_time_...`. |
| `checksums_for_the_first_release_leave_room_...` | By the logs: a slow store was sent the test's one large write again, and applied it until it was full. | That write has a guard. |
| `a_device_may_come_first_be_replaced_and_be_a_veth` | Once, a host never read the device that replaced a deleted TAP. **Not proved.** By reading: Linux wakes a TAP's reader just before its reads begin to fail, and never again. 1,000 deletions did not show that. | A device that signals an error is watched afresh until a read fails: `a_device_that_signals_an_error_once_...`, with a pipe for the TAP. A failed test prints what the agents logged of devices. |

A guest's DHCP script is now installed by another process, since a file cannot be run while a fork still has it open for writing.
`commands::faults::` failed only when no cluster started in 60 s. That did not recur, and nothing was changed.

**Test.** `force_start_waits_for_a_supervisor_that_is_slow`, and those above.

At first any counted drop excused a loss, and duplicates were skipped. Two readers found that looser than before, and it hid F10. Now the kernel must show the stall,
no drop is saved up for a later loss, and a duplicate fails. `a_stall_excuses_only_the_packet_that_met_it` tests the rule itself.
On two cores that were taken away for up to 350 ms every few seconds, six runs of these tests needed 39 excuses. One failed, in STUN's discovery, which now goes by the same rule.

Someone who wrote none of this checked it against 0.1.0's tests, and found each as strict, but for a loss with both witnesses. Idle agents wake 50 times a second, so none
passes for stalled all the time. A sampler that is itself held up does see a stall, which still takes a counted drop. On two cores these tests passed 8 runs of 8 on a busy machine,
and 4 of 4, with 20 excuses, beside four busy loops while both cores were taken away for up to 350 ms.

**Cost.** `force-start` takes 30 s, not 1 s, to give up on a machine that is silent.
