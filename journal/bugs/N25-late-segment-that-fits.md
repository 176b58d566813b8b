# N25: a late segment whose numbers fit reaches a port's next VM (open)

**How it showed.** What [the filter](late-segment.md) leaves.

**Cause.** A server may send on a connection for longer than any port can rest. It stops once the next VM has opened the same connection, but what it has sent may be delayed.

**Fix.** One number that was near used to be enough. Now the other must be within 64 MiB too, unless the acknowledgement is exact. By arithmetic
1 in 7,000 passes, where 1 in 230 did. Narrower windows would drop real segments after a loss on a fast path.
The first attempt demanded that of a reset without an acknowledgement too, and so missed it. Linux guests showed that, and `a_reset_needs_no_acknowledgement_number` guards it.

**No fix is possible** for the rest. In one history the server sent a segment on the old connection, and the network delayed it. In another it sends the same
bytes on the new one. No node can tell them apart, and promise 3 demands that the second arrives.
Marking the new connection does not help. A server echoes only the acknowledgement and perhaps a timestamp, a long connection passes through all values of those, and the old one's may have been lost with their host.
Nor does a longer rest or a reset at its end: a server that was silent all through it may send just before the new SYN reaches it.

**Test.** `a_late_segment_does_not_pass_for_acknowledging_about_the_right_number` failed before. Expected to fail: `a_late_segment_whose_numbers_fit_does_not_reach_the_ports_next_vm`.

**Cost.** A segment that is over 64 MiB ahead of a lost one is dropped, and sent again, unless it acknowledges all that the VM has sent.
