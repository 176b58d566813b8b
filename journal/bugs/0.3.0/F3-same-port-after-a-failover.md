# After a failover, a caller cannot connect again from the same port

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** every SYN of 45 s was dropped as `flow_cut`. A UDP caller was dropped for 32 s after its route was back.
- **Cause:** a flow was in use while its old peer existed. And an answer without its route left by source NAT, which made a flow that nothing replaced.
- **Fix:** a call replaces the flow if its address now leads to the port that it comes from. An answer gets no translation of its own, so it no longer leaves for the outside.
- **Test:** `after_a_failover_a_caller_connects_again_from_the_same_port`, `an_answer_without_its_route_stays_inside_and_the_caller_is_heard_once_that_is_back`.
- **Cost:** a VM cannot call the outside on the tuple of a flow that a port has opened, until that has expired.

A failover that only the guest's own routes know of still needs another source port, or the old port's pair removed.
