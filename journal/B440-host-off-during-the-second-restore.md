# B440: a host that is off during the second restore forgets the missed epoch

**How it showed.** In the attack on [B420](B420-rebooted-hosts-forgot-the-epoch.md), with real processes. A host had epoch 1000, was switched off, and came back with an intact disk after the restore to 1010.
Its `epoch.note` still named the epoch before 1000. The hosts that ran on named 1000, and so did one whose agent was only killed.
If every host that had the epoch fares so, none shows it to a gateway that has skipped it, as in [B100](B100-gateway-away-for-an-epoch.md) (promise 2).

**Cause.** A signature becomes the earlier one only when the datapath goes from its epoch to the next. A rebooted agent that reaches a relay in time gives the datapath only the newest config.

**Still open.** It is no regression: before B420 every reboot lost the epoch. It was found too late for a fix, and none was tried.
One would be to keep the present epoch's signature in `epoch.note` too, and to take it for the earlier one once a later comes.

**Test.** `so_do_hosts_that_were_switched_off_during_the_second_restore` is expected to fail. It runs the datapaths in one process.
