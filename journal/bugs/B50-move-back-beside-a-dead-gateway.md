# B50: the fix for C42 ended a guest's UDP in an ordinary move back

**How it showed.** One gateway is dead. A guest is evacuated, or its host reboots. Later it migrates to a host that it has been on before, and that is well. Its UDP through NAT stopped when the move was
prepared, and stayed down for 191 s after the move or its rollback, or for as long as the store was down. Of 3,000 random histories of ordinary operations 179 lost a connection so, and none did before [that fix](C42-host-that-missed-the-move.md).

**Cause.** Such a stay is unfenced, so a move to a former host cost its table its wholeness. Only a walk or all gateways could mend that. The new host's pulls showed that it had the move, and counted for nothing.

**Fix.** A host that copies ahead names the move in its pulls, unless it has a table that may be from under that binding, or has rebooted since it was prepared.
The old host then doubts nothing for that move or its rollback, and a table that was whole is whole again. None of those histories loses a connection now.

**Test.** `nor_does_a_move_back_to_a_host_that_is_well_while_a_gateway_is_dead` failed before, in all its 16 cases. `but_a_host_that_hears_of_the_move_too_late_clears_no_doubt` guards C42.

**Cost.** `Pull` has one more field, which 0.1.0 skips and never sends. Neither host saves what it knows of this. So C42's cost remains beside a dead gateway if the new host is of that release or is silent,
or if the old host's agent restarts just before a rollback. A new host that had served the guest unasked, rebooted, and then restarted its agent, still vouched for the move: see [B170](B170-restart-forgot-a-doubt.md).
