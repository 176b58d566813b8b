# E9: one server in a dead cell kept others' events from Nova

**Found by** an outside test of the connectors.

**How it showed.** 0 of 5 servers in healthy cells got their event in 90 s.

**Cause.** Nova answers 500 to the whole request, and its events were always sent again together.

**Fix.** A request that gets 500 is halved, until its parts pass or are single events, for up to 20 s. Jitter was rejected: with many servers in the dead cell, nearly every request would still have one.

**Test.** `a_server_in_a_dead_cell_holds_back_no_others_event`, and the case E9.

**Cost.** A Nova that answers 500 to everything gets up to two requests for each event.

**Left.** A request that times out is not split. Whether a real Nova with a dead cell answers in time was not tried.
