# OP2. With a full `/run`, no agent started

- **Found by** an outside test of the operator's tools.
- **Seen:** `meshgate run host` exited 98 times in 20 s, and its VMs were dark.
- **Cause:** it had to write the list of relays first.
- **Fix:** the agent has that list in its flags too. So the older file is removed, the agent starts, and the file is written when there is room.
- **Test:** `a_list_that_cannot_be_written_stops_no_start_and_is_written_later`.
