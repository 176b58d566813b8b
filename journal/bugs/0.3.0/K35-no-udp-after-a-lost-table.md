# K35: under `amphora`, a member takes no UDP for 192 s after a lost table (open)

**Found by** the project's own review.

**How it showed.** The member's host dropped every datagram as `unconfirmed`.

**Cause.** The guest may still send to a port of the VIP whose flow was lost. A new client that got this port would get another's data.

**Fix.** None was attempted. [Claims](../../udp-claims.md) could carry the port, so that witnesses give it back to an open flow. A new flow needs a port that no lost flow has,
so each table would need its own part of the ports, and nothing numbers a port's tables without gaps.

**Test.** `a_member_whose_host_has_lost_its_flows_takes_new_datagrams`, which is expected to fail.
