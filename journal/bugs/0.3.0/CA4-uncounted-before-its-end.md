# CA4. A connection gave its place up before it had timed out

- **Found by** an outside test of load balancers.
- **Seen:** Sockets that spoke again in the last moments of their idle time worked beside those that had taken their places.
- **Cause:** Flows are counted in buckets by their expiry, and a bucket stopped counting at its start.
- **Fix:** For a limit, it counts until its end.
- **Cost:** A place is free up to a sixteenth of the idle time later.
- **Test:** `a_connection_keeps_its_place_for_as_long_as_it_can_go_on`, and the case CA4.
