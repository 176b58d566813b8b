# G18: `whois` gave the wrong private address

**Found by** an outside test of the guests' services.

**How it showed.** A VM sent from its second address, and `whois` named the first.

**Cause.** A NAT range belongs to a port, and all of its addresses share it.

**Fix.** It names a private address only if the port can send from no other.

**Test.** `a_new_log_of_addresses_begins_with_all_that_are_held_and_guesses_no_private_one`, and the case G18.

**Left.** Entries that 0.3.0 wrote and that have ended keep their guess: the log has nothing to correct them by.
