# UT2. The test of a drain allowed no loss, even to a stalled agent

- **Found by:** CI, once, and then a review of unsteady tests, in 3 of 5 runs on busy cores.
- **How it showed:** `a_drain_and_a_rolling_restart_lose_no_packet` lost some hundred datagrams within half a second.
- **Cause:** an agent that gets no CPU for 100 ms drops what has waited, as `overdue`. That is documented, and has nothing to do with the drain.
- **Fix:** the datagrams are numbered, and each loss is judged by `Losses`, as in the other tests. It needs two witnesses: the kernel must show a stall while that datagram was under way, and an agent must have counted a drop for it. `Losses` now follows an agent through a restart, and reads its counters until it ends.
- **Test:** that test.
