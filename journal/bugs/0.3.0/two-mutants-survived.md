# Two mutants that no test noticed

**Found by** `make mutants`, before the release of 0.3.0. Neither rule was dead.

| mutant | why its test passed | what the rule still does | test |
|---|---|---|---|
| `abandoned-run-releases` | A later rule releases only a run's own parent, which covers the same history. | The list of taken tables also stops a table from being taken twice. If it outlives an abandoned run, the next attempt under the same prepared binding skips a table on its own host, and loses those connections. | `a_table_that_an_abandoned_run_took_on_its_own_host_is_taken_again` |
| `forced-start-serves-early` | Each start of etcd under a pending order goes back on probation, so no client is served. | Without it etcd is restarted about once a second, so a close that takes longer might never end. | `a_member_that_is_forced_to_start_alone_serves_nobody_in_the_old_epoch` now demands no restart |

Each test was seen to fail with its mutant. A first version of the former activated the binding between the attempts. That empties the list too, and the mutant passed.
