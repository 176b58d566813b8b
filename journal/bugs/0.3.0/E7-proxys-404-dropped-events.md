# E7: a 404 from Nova's proxy threw saved events away

**Found by** an outside test of the connectors.

**How it showed.** Nova heard of 0 of 5 deleted ports, and all were counted as obsolete.

**Cause.** A whole request's status was copied to each event, where 404 means that the server is gone.

**Fix.** Only a code inside a 207 makes an event obsolete.

**Test.** `a_404_for_a_whole_request_makes_no_event_obsolete`, and the case E7.
