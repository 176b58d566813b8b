# After a pause, packets from a QoS queue are delivered however old they are

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** 65 datagrams were delivered after a pause of 15 s.
- **Cause:** only a VM's own frames had their wait checked after the queue.
- **Fix:** all have.
- **Test:** `a_frame_that_has_waited_through_a_pause_is_dropped`.
- **Cost:** none.
