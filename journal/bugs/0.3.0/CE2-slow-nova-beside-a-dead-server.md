# CE2. With a slow Nova, every request waited for a dead API server

- **Found by:** an outside test of the fix for [K56](K56-half-dead-nodes-stay.md).
- **How it showed:** each request for metadata took 2.4 s where Nova took 0.4.
- **Cause:** after a slow answer the proxy preferred the next server, although that had just been silent.
- **Fix:** it remembers each server's last time for 10 minutes, and moves only to one that is not known to take over half as long.
- **Test:** `a_slow_server_is_not_left_for_one_that_has_just_been_silent`, and the case CE2.
- **Cost:** one request in 10 minutes waits 2 s for that server.
