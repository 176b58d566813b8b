# K33: a UDP flow that had changed members was dropped after a gateway's restart

**Found by** the promise checker.

**How it showed.** One flow stayed silent for up to 193 s.

**Cause.** The flow lingered at its first member. Both listed it, and nothing said which had had it last.

**Fix.** [Claims](../../udp-claims.md), which has the cost. The member that takes a flow ends it at the other. If that one was silent, the later lease wins.

**Test.** `a_flow_that_has_changed_members_goes_on_after_a_gateways_restart` and `a_flow_stays_with_its_later_member_once_a_split_has_ended`.
