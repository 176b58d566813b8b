# N6: a port behind two routers never got NAT without a table

**Found by** an outside test of NAT.

**How it showed.** After an attachment or a lost run folder, a port whose way out was a distant router opened no connection.

**Cause.** It asked for a term only once it had a range, and for a range only once it had a term.

**Fix.** A packet that is refused for want of a term asks for the port's first range.

**Test.** `a_port_behind_two_routers_gets_its_first_range_after_a_loss_of_state`.

**Cost.** That first packet is dropped, and the guest repeats it.

**Not taken.** Letting every barred table ask for a term would cost a write for each port that never calls out.
