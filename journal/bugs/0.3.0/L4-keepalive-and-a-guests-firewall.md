# L4: after a member's move, its own firewall left connections dead

**Found by** an outside test of load balancers.

**How it showed.** As in [L3](L3-rested-connection-after-a-move.md), with `ct state invalid drop` in the guest: 11 of 24 connections got no answer.

**Cause.** The keepalive that mends old numbers acknowledged 0, which Linux's conntrack finds invalid for half of all connections.

**Fix.** L3's spares an ordinary move the keepalive. It also acknowledges what the refused segment does.

**Test.** L3's two.

**Cost.** None.
