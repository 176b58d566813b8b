# A connection counts for up to an eighth longer than its timeout (open)

- **Found by** the project's own review of its documents.
- **Seen:** A listener with a limit of 1 refuses a SYN, although its only connection has been idle for 2 h 5 min.
- **Cause:** A packet renews a flow's timer only once a sixteenth of that has run, so every flow lives that much longer. It must count while it can go on.
  The counts are kept by when flows expire, in buckets of up to another sixteenth, because nothing reads the table for them.
- **A failed attempt,** 7375c1e0, had each count first remove the member's flows whose last packet is older than their timeout. The test below passed, but the attempt failed twice:
  - A refused SYN took 238 µs beside 4,000 flows, and 22 µs beside 100, in a development build. At 262,144 flows that would be 14 ms, for which all of the host's tenants wait, and anybody who keeps the listener full could cause it 20 times a second.
  - A connection that had been idle since its member's move still kept its place. A copy's time of the last packet may be a sixteenth old, so to go by it could end a live flow.
- **Weighed.** A sweep in small parts bounds the cost, but then takes up to minutes itself. Finer timers would end the flows of an older release early, since those are renewed as coarsely.
- **Test:** `a_connection_that_has_timed_out_makes_room_at_once`, which is expected to fail.
