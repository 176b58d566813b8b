# A deleted rule admits between two hosts that have both missed that (open)

- **Found by** a review of the project's own documents.
- **Seen:** a call between two hosts that hear no relay opens, after the API has confirmed that its rule is gone. The outside's call does not, since [a gateway objects](BC1-a-host-without-relays-admits-too-much.md).
- **No fix is possible** that keeps the other promises. Take two hosts that hear only each other. In one history the store is down, and nothing has changed: they must go on opening flows.
  In the other the store is up, and has deleted the rule. Both hosts get the same bytes in both, and so decide alike.
- **The API could refuse the deletion** until both have it. Then one dead host would keep every rule of its tenants from being deleted, since it looks like one that is cut off.
- **Narrowed in 0.6.0:** hosts that still hear a current gateway [ask that for the floor](../../the-gate.md). No flow waits for the answer.
- **Test:** the expected failure `a_deleted_rule_admits_no_call_between_two_hosts_that_have_both_missed_that`.
