# ZN5. The benchmark called a run with a `cut` invalid, and excused the host

- **Found by:** an outside test of returning zones.
- **How it showed:** `corvale-faults` was invalid, because a host had applied a change "while it was to be cut off".
- **Cause:** a cut has spared the peers since they carry streams. The check was older. The oracle also stopped that host's 3 s for the whole cut.
- **Fix:** the check is deleted. The 3 s run during a cut, in the agents' logs and for packets. A cut excuses a second try only in its first 3 s.
- **Test:** `a_host_that_is_cut_off_from_the_relays_has_three_seconds_too`, and the outside test's workload.
- **Lost with that check:** a run no longer shows by itself that its cut was in force. The tests of the launcher's faults do.
- **Also:** `disk = "empty"` left a gateway its record of NAT, so no workload met the wait that follows a real loss. That record now goes too.
