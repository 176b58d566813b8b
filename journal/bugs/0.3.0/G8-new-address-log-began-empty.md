# G8: a new log of addresses was certain that nobody had any

**Found by** an outside test of the guests' services.

**How it showed.** After the documented repair of moving the file away, only later changes were logged.

**Cause.** The file was opened again without its writer's knowing.

**Fix.** The writer's place is kept in a temporary table, which ends with the file's opening. Without it, the whole store is logged.

**Test.** `a_new_log_of_addresses_begins_with_all_that_are_held_and_guesses_no_private_one`, and the case G8.
