# A member that leaves a silent host loses its room (open)

- **Found by** the simulator, with a limit on every TCP listener: the seeds 7000009500281 and 7000015001348.
- **Seen:** In the first, a pool's only member moved from a host that was cut off. After 3 s it opened 6 connections under a limit of 6. An older one, stalled until then, went on once they had closed. So the guest had 7 at once.
  In the second, the limit was full when the late flows came, and one was lost. In neither did more than the limit carry traffic at one time.
- **Cause:** Only the silent host knows those connections. Their room is given up after a minute, or after 3 s if no other member remembers how large it was.
- **Why it stays:** A silent host may be dead, and the guest's sockets cannot be seen. So the listener either gives that room to nobody for 2 h 4 min, or the guest may have more sockets than the limit.
  The first stops a whole listener after one fault and a move, and [was built before](CF2-uncounted-flows-come-back.md). Ending the late flows for good would take no socket from the guest, and would lose connections that have room.
- **Test:** `connections_that_a_silent_host_hands_over_after_a_minute_go_on`, which is expected to fail.
