# A connection counts for up to an eighth longer than its timeout (open)

- **Found by** the project's own review of its documents.
- **Seen:** A listener with a limit of 1 refuses a SYN, although its only connection has been idle for 2 h 5 min.
- **Cause:** A packet renews a flow's timer only once a sixteenth of that has run, so every flow lives that much longer. It must count while it can go on.
  The counts are kept by when flows expire, in buckets of up to another sixteenth, because nothing reads the table for them.
- **Not attempted.** A sweep of a full listener's flows would end the second sixteenth, but anybody who keeps that listener full could then have 262,144 flows read again and again.
- **Test:** `a_connection_that_has_timed_out_makes_room_at_once`, which is expected to fail.
