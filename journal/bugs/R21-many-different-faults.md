# R21: with many different faults at once, a change could take over 3 s

**How it showed.** In 58 of 20,000 simulated runs, in which all relays changed their faults every few seconds. The slowest change took 4.2 s. Most had eight relays, and the working one answered no probe.

**Cause.** The search tries a few more relays in each round. A stale relay that it meets on the way counts as found, and is left only on a second look.

**Fix.** 2.1 s after its config was last current, an agent opens a stream to every relay that it is not trying already, once. It leaves out those that have said that they are stale or starved,
so an outage of the store costs no handshake. For that the second round of probes asks all relays. A stale batch no longer displaces a stream that has only just been opened.
None of 60,000 runs, with 2 to 16 relays, now takes 3 s. An earlier attempt went on with the search beside a stale relay: it left 19 of the 58, and added handshakes at the end of every outage.

**Test.** `one_working_relay_is_found_in_time_when_the_others_fail_in_different_ways`, and `an_outage_of_the_store_opens_no_stream_whenever_it_ends` for the cost.

**Cost.** An agent that no relay has served for 2.1 s shakes hands with all of them. With eight relays it did so by 2.4 s before.
