# L5: under `ovn`, a balanced connection killed an open direct one

**Found by** an outside test of load balancers.

**How it showed.** A member had no port security. 21 of a client's 200 direct connections to it died during 3,000 calls to the VIP.

**Cause.** Such a port keeps no flow for a direct connection, so a balanced one took its tuple. The guest answered the SYN with an ACK of the old connection, and the new socket answered that with a reset.

**Fix.** On a port without flows, any answer that is not for the SYN shows that the tuple is taken. The host drops it, and forgets the balanced flow.

**Test.** `a_balanced_call_from_the_port_of_a_direct_connection_leaves_an_untracked_member_that_one`.

**Cost.** The direct connection may lose a packet at each SYN. A tuple that the guest has in TIME_WAIT is not freed by a reset there.

**Not taken.** Keeping flows for direct connections to a member would miss those from before it became one.
