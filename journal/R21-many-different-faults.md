# R21: with many different faults at once, a change can take over 3 s (open)

**How it showed.** In 58 of 20,000 simulated runs, in which all relays changed their faults every few seconds. The slowest change took 4.2 s. Most had eight relays, and the working one answered no probe.

**Cause.** The search tries a few more relays in each round. A stale relay that it meets on the way counts as found, and is left only on a second look.

**Fix.** None. Going on with the search beside such a relay left 19 of the 58, and was dropped because it adds handshakes at the end of every outage of the store.
Opening a stream to every relay at once would do, but a whole fleet that does so can keep the relays from serving anyone.

**Test.** `one_working_relay_is_found_in_time_when_the_others_fail_in_different_ways`, which is expected to fail.

**Cost.** None.
