# BD6. A move stayed prepared beside a dead relay

- **Found by** an outside test of the fixes to the API.
- **Seen:** binding a port to its own host did not call off a move to a dead host, while any relay was dead.
- **Cause:** 0878bb97 chose this, so as never to call off a move that has happened. A server could not tell a dead relay from one that only it missed.
- **Fix:** [now it can](Q5-deaf-api-server.md#what-a-server-may-conclude-from-silence), and moves go by the same rule as a port's status.
- **Test:** `a_move_to_a_host_that_has_left_is_called_off_only_if_nobody_hears_the_missing_relay`, and the case BD6.
