# A client joins two members' fragments into one datagram

- **Found by:** an outside test of other tests' leads.
- **Showed as:** one socket got half of its own member's answer and half of another's.
- **Cause:** all members answer from the balancer's address, each with its guest's identifications.
- **Fix:** each member's port has its own part of the 65,536 identifications, by its place among the balancer's ports.
- **Test:** `no_two_members_answer_with_one_identification`.
- **Cost:** with n members, each has 65,536 / n for one client, so its own come again sooner. The parts shift when a member comes or goes, and may overlap until all hosts have that.

IPv6 is left as it is. Its identifications have 32 bits, which guests draw at random.
