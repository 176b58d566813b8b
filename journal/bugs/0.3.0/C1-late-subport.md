# C1: a subport that joined a running VM got no balanced UDP for 193 s

**Found by** an outside test of real clients.

**How it showed.** A new subport was made a member. It answered balanced TCP at once, and balanced UDP after 196 s.

**Cause.** That of [N8](N8-new-nic-beside-a-dead-gateway.md): its past never counted as complete.

**Fix.** N8's.

**Test.** `a_nic_that_joins_a_running_guest_takes_balanced_datagrams_at_once`.

**Cost.** None.
