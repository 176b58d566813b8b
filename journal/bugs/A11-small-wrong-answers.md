# A11: small wrong answers

The last two were found by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An audit line showed only slashes | The path was cut at 255 characters as it was spelled | Empty segments and needless escapes go, and a saved write's path is whole | `the_audit_log_names_what_was_deleted_however_the_path_is_spelled` |
| A port's name commanded the terminal | Names were printed as they are | Control characters are replaced, also in errors. The first try let line breaks through, and damaged JSON | `a_ports_name_neither_commands_the_terminal_nor_forges_a_line` |
| After a 504, a 401 was called a refusal | It was taken as final | The client keeps its doubt | `client/tests/outcomes.rs` |
| `evacuate` exited with 0, and `retire` said to evacuate | It saw only active bindings | It names moves that are prepared to its hosts, and exits with 1 | `evacuate_and_status_tell_of_the_ports_that_are_left_behind` |
| An admin got 404 for a default group that it had listed | Its id leads to no project until that is written | An admin's list of a project's groups writes it first | `an_admin_can_add_a_rule_to_the_default_group_of_a_project_that_never_wrote` |
| `evacuate --rack` emptied the wrong hosts | It counted those that were left | It refuses a rack that comes after a gap in the ids | `evacuate_and_status_tell_of_the_ports_that_are_left_behind` |
| A retry with `?force=true` got the old 409 | The key ignored the query | It gets 422, and the audit log shows `force` | `a_key_stands_for_its_query_too` |

**Cost.** After a retirement, later racks must be given by their hosts' names. During the upgrade, a forced retirement that is
retried at a server of the other release gets 422.

**Broken again.** An id in capitals or without hyphens still escaped a search of the audit log, and a stranger's login name could put terminal commands there.
Ids are now logged in their usual form, and each line is ASCII. Tests: the first above, and `a_flood_of_made_up_names_hides_no_guess_at_a_real_one`.

The id of what was made was read from the reply, so `?fields=name`, a bulk request or 16 KiB of tags kept it out of the log. It now comes from the write itself, and an enrolment's line names its hosts.
Test: `the_audit_log_names_what_was_made_however_it_was_asked_for`.
At first `created` became a list for a bulk request, which broke a reader of the log (the episode `odd_callers`). The list has a field of its own now.
