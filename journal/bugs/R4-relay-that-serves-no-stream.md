# R4, T2: an agent stayed with a relay that answered probes and served no stream

**How it showed.** A deleted rule admitted new flows for as long as we watched, although the other relay was well. The
first was out of descriptors, or its certificate had lapsed, or TCP or large packets to it were filtered.

**Cause.** The choice went by UDP replies alone, and a refusal by one relay was taken to hold for all.

**Fix.** Streams race (`sync/follow/rivals.rs`). An agent in doubt opens another stream and closes none, and the first
to bring a fresh batch wins. Each round of probes tries twice as many further relays as have failed so far, also those
that answer no probe. A handshake is no sign of life, a refusal delays only the next try of that relay, and one that has
failed comes last for 30 s. All rivals build on the same versions, so all are closed when those change.

A first fix only put the failed relay last. It still waited 4 s for each, because one timer had to be short for a dead
stream and long for a slow one.

The same rule mends an agent that never left a stale relay while UDP was filtered: it keeps one stream to each relay
that answers no probe, and takes the first that is fresh.

**Test.** `one_working_relay_is_found_in_time_whatever_is_wrong_with_the_others` (2 to 8 relays, four faults, UDP
filtered or not), `a_partition_that_heals_is_over_in_time` and
`an_outage_of_the_store_with_udp_filtered_opens_one_stream_to_each_relay`.

**Cost.** More handshakes and first batches when a join takes over 0.4 s, as in a crowd: at worst one for each relay.
On a large fleet that [swamped the relays](R22-failover-storm.md), so racing now begins later. An agent that has just started tries only one more relay in each round. A
retired agent now knocks at every relay every 2 s, and not at one.
