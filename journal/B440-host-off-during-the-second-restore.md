# B440: a host that is off during the second restore forgot the missed epoch

**How it showed.** In the attack on [B420](B420-rebooted-hosts-forgot-the-epoch.md), with real processes. A host had epoch 1000, was switched off, and came back with an intact disk after the restore to 1010.
Its `epoch.note` still named the epoch before 1000. The hosts that ran on named 1000, and so did one whose agent was only killed.
If every host that had the epoch fares so, none shows it to a gateway that has skipped it, as in [B100](B100-gateway-away-for-an-epoch.md) (promise 2).

**Cause.** A signature becomes the earlier one only when the datapath goes from its epoch to the next. A rebooted agent that reaches a relay in time gives the datapath only the newest config.

**Fix.** A host's notes also have the signature of the latest epoch that it knows, unless that is the first. The next process takes it for the earlier one once a later comes. An old log does not replace it.

**Test.** `so_do_hosts_that_were_switched_off_during_the_second_restore` was an expected failure, and passes.
`hosts_that_were_off_during_a_restore_make_no_gateway_wait_that_has_skipped_nothing` shows that ordinary restores cost nothing, and that there is no note before the first.
Both run the datapaths in one process. The case with real processes was not run again, and nobody else has attacked the fix.

**Cost.** `epoch.note` and `witnesses.note` have the optional field `latest`, which an older release ignores. A host that joins after a restore now has the file and the thread of B420 too.
