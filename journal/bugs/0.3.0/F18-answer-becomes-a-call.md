# After a route changes, deleting a UDP flow's rule no longer cuts it

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** 20 of 20 datagrams arrived 5 s after the server's only ingress rule was deleted.
- **Cause:** the first datagram to another peer opened a new flow. If that was an answer, the server became the opener.
- **Fix:** `keep_opener`, in both directions. Such a datagram needs its old rule as well as that of a new flow, and the flow keeps its opener. An address that has become another port's own inherits nothing.
- **Test:** `a_flow_that_changes_its_peer_still_ends_with_the_rule_that_let_it_in`.
- **Cost:** none.

Passing it by the old rule alone would let any port with a pair for that address answer in another's flow.
