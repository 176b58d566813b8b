# C51: a second move that was given up undid C33's fix

**How it showed.** In [C33](C33-arbiter-without-a-stay.md)'s history, another move was prepared and rolled back while the walk still waited for the dead host. The guest's TCP through NAT was lost.

**Cause.** A stay keeps the gateways' word as a distance below its generation. A rollback raises that generation, so the word no longer reached the abandoned binding.

**Fix.** The distance grows with the generation. The moves in between never began, or the stay would have ended.

**Test.** `nor_does_another_move_that_is_given_up_before_that_host_is_back` failed before. `no_restart_or_later_rollback_makes_one_that_has_served_pass_for_unused` shows the limit.

**Cost.** None. The word still reaches back only 2,097,151 generations. Beyond that the connection is dropped.
