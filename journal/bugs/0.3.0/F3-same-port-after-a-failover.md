# After a failover, a caller cannot connect again from the same port

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** every SYN of 45 s was dropped as `flow_cut`. A UDP caller was dropped for 32 s after its route was back.
- **Cause:** a flow was in use while its old peer existed. And an answer without its route left by source NAT, which made a flow that nothing replaced.
- **Fix:** a call replaces the flow if its address now leads to the port that it comes from. So does a call from the outside, if no route leads to the flow's old peer any more.
- **Test:** `after_a_failover_a_caller_connects_again_from_the_same_port`, `a_caller_is_heard_once_its_route_is_back_though_an_answer_has_left_meanwhile`.
- **Cost:** none.

A failover that only the guest's own routes know of still needs another source port, or the old port's pair removed.
