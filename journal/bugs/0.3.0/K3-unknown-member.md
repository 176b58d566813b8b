# K3: a UDP flow left a member that all stale agents lacked

**Found by** the project's own review.

**How it showed.** It was read from the code: a restarted gateway asked only the members of its stale config, and none of those knew better.

**Cause.** Nothing that outlasted the restart showed the new member.

**Fix.** [Claims](../../udp-claims.md), which has the cost. A gateway vouches for no member that its config lacks, so that member's claim leaves a note with all others.
A client's host that has lost its table picks only once the store has confirmed its config.

**Test.** `a_member_that_only_its_own_host_and_a_dead_gateway_know_keeps_its_flow`.
