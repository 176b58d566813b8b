# P6: `whois` was certain of the wrong VM beside a server that was cut off

**Found by** an outside check of every promise.

**How it showed.** For about a second, it named only an address's old holder.

**Cause.** A server counted itself current for 3 s after the store's last word, and its log for 4 s more.

**Fix.** Both allowances are gone. Coverage ends at the store's last confirmation, and a question about the present waits until the log has come that far.

**Test.** `a_server_that_is_cut_off_is_certain_only_until_the_stores_last_word`, and the case P6.

**Cost.** Such a question takes about a second, or 2.5 s at a server that lacks the store.
