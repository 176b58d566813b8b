# N66: a store that had just been restored was closed as if it had lost changes

**How it showed.** `an_old_backup_in_a_wiped_store_lets_no_thief_back_and_cuts_no_host_off` failed once. `restore` succeeded, and the API then answered 503 until the test gave up:
"the store has lost changes that it once held, and is closed". Nothing was lost, but only a second restore or `new-epoch` would have opened it.

**Cause.** Agents are ahead of a wiped store, and relays name them. Between full reports a relay sends its last one again with the news and its present revision. So news in the first 100 ms after a restore
repeated those names under the new epoch, and an API server that looked just then believed them. This was found by reading, as that run's logs were not kept.

**Fix.** The first report of an epoch is a full one.

**Test.** `the_first_news_after_a_restore_names_nobody_who_was_ahead_of_the_wiped_store`.

**Cost.** None.

**Attacked.** Every order of reports, reloads and calling agents around one or two restores held: `no_report_after_a_restore_names_anybody_*`, `a_restored_store_is_not_closed_on_what_relays_said_*`.
