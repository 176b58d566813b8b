# E9: one server in a dead cell kept others' events from Nova

**Found by** an outside test of the connectors.

**How it showed.** 0 of 5 servers in healthy cells got their event in 90 s.

**Cause.** Nova answers 500 to the whole request, and its events were always sent again together.

**Fix.** A request that gets 500 or 504, or hangs, is split in eight. Such parts run 16 at a time, plugs first, beside the requests of all others. An event has a serial number, so that a late answer ends no later event.

**Tried.** Jitter: with many servers in the dead cell, nearly every request would still have one. Halving a request that got 500 (until c05c9346): that left out a request that hangs, and a proxy's 504, and all events waited behind it.
A request for each server of any failed one (ae815cb7): an outside test showed that a plug then took 39 to 59 s after a 4 s outage (BA5), or over 300 s behind a dead cell's servers (BA9). Each request also logged in by itself, 294 times in 20 s (BA7). Now one does, and a 5xx keeps the token.

**Test.** `a_server_in_a_dead_cell_holds_back_no_others_event`, `a_server_whose_requests_hang_holds_back_no_others_event`, `a_late_answer_ends_no_event_that_came_after_its_own`, and the case E9.

**Cost.** A Nova that fails everything gets up to 40 requests a second from each API server. Events that share a request with a hung one wait 20 s, once.
