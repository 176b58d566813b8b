# A44: the old host's plug was repeated after a move had been called off

**How it showed.** Nova waited for the plug of a host without an agent. The old host lost its state, and so the move was called off ([Y3](Y3-fell-back-to-a-host-that-forgot.md)).
An API server that then started repeated the old host's plug, which Nova takes for the new one's ([O5](O5-repeated-plug.md)).

**Cause.** Plugs were held back only while the move was prepared.

**Fix.** They are also held back after a rollback, for as long as the port has an inactive binding. A VM that is started anew still gets its plug.

**Test.** `a_move_that_was_called_off_behind_novas_back_still_holds_back_the_old_hosts_plug`.

**Cost.** None.
