# T1-1, T1-2. A chooser kept a member's lease for too long

- **Found by:** an outside check of every promise.
- **How it showed:** after a monitor's `delay` was cut from 60 s to 1 s, a failed member got connections for 85 s. And a mended member was `ONLINE` after a restart or a move, while its balancer dropped all calls for 40 s more.
- **Cause:** a chooser took a lease for as long as the member's host said. That host could still have the earlier monitor. And a failure's lease assumed that several checks must pass, although a first check decides alone.
- **Fix:** a chooser bounds each lease itself: a healthy one by its own copy of the monitor, and a failed one by 2 s.
- **Tests:** `a_host_that_lacks_a_tighter_monitor_gives_no_lease_by_the_last_one` and `a_member_that_a_first_check_has_brought_back_is_soon_used`.
- **Cost:** while new connections come, each chooser asks about a failed member once a second.
