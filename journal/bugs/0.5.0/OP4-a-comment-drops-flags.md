# OP4, XD1. A `#` in `meshgate.env` dropped later flags

- **Found by** an outside test of the operator's tools.
- **Seen:** one line of a quoted `GATEWAY_FLAGS` was commented out. The `--protect` after it vanished, and a VM reached that address. A comment that ended in `\` swallowed the next setting, and `GATEWAY_FLAGS+=` was ignored.
- **Cause:** four functions each knew a part of the syntax, and whatever they did not understand was skipped.
- **Fix:** `settings/syntax.rs` reads each entry once, for every reader. It refuses a line that is no assignment, a comment within a value, and a value that runs on into another setting. `meshgate run` refuses flags under a misspelt name.
- **Test:** `what_would_be_skipped_is_refused_with_its_line`, `a_comment_ends_with_its_own_line`, `a_file_means_the_same_however_it_was_saved_and_on_a_machine_that_joins`, and `a_role_refuses_flags_that_it_would_not_get`.
- **Cost:** a role whose file has such a line no longer starts.
