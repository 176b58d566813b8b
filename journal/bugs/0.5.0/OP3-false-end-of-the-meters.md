# OP3, OP8. A wrong copy of the meters was taken for their end

- **Found by** an outside test of the operator's tools.
- **Seen:** after a stray `meshgate run host`, a crash billed 1% of a VM's bytes, with no gap. A reboot with a nearly full disk lost a third in the same way. A reboot during the upgrade from 0.4.0 lost all unread counts (OP8).
- **Cause:** `meshgate run` made a final copy whenever its child ended, and kept what fitted. The next agent deleted the running copy for it. The new unit saved nothing for an old agent.
- **Fix:** the copy is made under the agents' lock, by a draft and a rename. A final copy that has less than the running one is deleted instead, which also mends those that 0.5.0 has left. The unit has its `ExecStopPost` again, under that lock.
- **Test:** `a_host_saves_no_meters_in_which_another_agent_counts`, `a_running_copy_counts_until_a_final_one_replaces_it_and_is_never_whole`, and the case OP8.
