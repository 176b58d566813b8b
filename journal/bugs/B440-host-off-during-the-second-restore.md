# B440: a host that is off during the second restore forgot the missed epoch

**How it showed.** In the attack on [B420](B420-rebooted-hosts-forgot-the-epoch.md), with real processes. A host had epoch 1000, was switched off, and came back with an intact disk after the restore to 1010.
Its `epoch.note` still named the epoch before 1000. The hosts that ran on named 1000, and so did one whose agent was only killed.
If every host that had the epoch fares so, none shows it to a gateway that has skipped it, as in [B100](B100-gateway-away-for-an-epoch.md) (promise 2).

**Cause.** A signature becomes the earlier one only when the datapath goes from its epoch to the next. A rebooted agent that reaches a relay in time gives the datapath only the newest config.

**Fix.** A host's notes also have the signature of the latest epoch that it knows, unless that is the first. The next process takes it for the earlier one once a later comes. An old log does not replace it.

**Test.** `so_do_hosts_that_were_switched_off_during_the_second_restore` was an expected failure, and passes.
`hosts_that_were_off_during_a_restore_make_no_gateway_wait_that_has_skipped_nothing` shows that ordinary restores cost nothing, and that there is no note before the first.
`so_does_a_host_that_joined_in_the_missed_epoch` catches three planted faults that those two let through. All run the datapaths in one process.

**Attacked** by someone else, with real processes, once each. In the first case the host now names 1000.
Two gateways skipped an epoch, and every host that had it was off during the next restore. They stayed out of service, and with the build before the fix they called themselves healthy. Only `/healthz` showed the difference.
No gateway failed `/healthz` after three ordinary restores with one, two or all hosts off and another rebooting, nor after two with another cloud's note on every host. That note was copied in: no store was founded again.
In one process, 128 histories of three restores, with hosts running, off, rebooted or on an old note, made a gateway wait just when it had skipped an epoch.

**Cost.** `epoch.note` and `witnesses.note` have the optional field `latest`, which an older release ignores. A host that joins after a restore now has the file and the thread of B420 too.
A note from another store hides this one's epochs in one more case than in B420: if that store's last epoch lies between the skipped one and the next. Empty the config folder when a host changes stores. `a_note_from_another_store_hides_no_epoch` is expected to fail. The old bug needed no such mistake, so the fix stays.
