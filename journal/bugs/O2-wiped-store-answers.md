# O2: an empty store told Nova that its VMs had no ports (partly open)

**How it showed.** A VM that was rebooted between the loss of the store and its restore lost its NIC for good.

**Cause.** Nothing told a new cloud from a wiped one.

**Fix.** While nothing has ever been written, `/v2.0` answers 503. The first `enrol` of an agent, or an operator's first POST, says that the cloud is new, so installing takes no new step. Once an agent of an earlier store has called, those are refused too, until `restore` or `new-epoch`. A server without `--relays` has no VMs, and is open.
At first an `enrol` before that call opened a wiped store for good, because agents that it did not know were not counted. They now close it, once they are as many as those that it knows, or five.

An API server with a `--dir` or an `--audit-log` [knows](S16-reads-from-a-lost-history.md) that there was a store, and refuses that `enrol` from the start.

**No fix is possible** if every server has lost that too, or has none. Between such an `enrol` and the agents' calls the API says that there are no ports. A first install and a cloud whose control machines were all
replaced have the same disks, hear the same, and get the same command. Demanding `new-epoch` of every new cloud would be another command, and break every existing way to install one.

**Test.** `an_empty_store_answers_nobody_until_an_operator_has_enrolled_a_host`, `agents_show_that_an_empty_store_was_wiped`, `an_old_backup_in_a_wiped_store_lets_no_thief_back_and_cuts_no_host_off`, `agents_whose_enrolment_is_lost_too_show_that_the_store_has_gone_back`, `a_server_with_a_disk_lets_nobody_enrol_into_a_wiped_store_until_a_new_epoch`. Expected to fail: `a_wiped_store_stays_shut_after_an_enrolment_although_no_earlier_agent_can_be_heard`.

**Cost.** Tenants cannot use a cloud that has no agent and no public network yet.
