# EB3. A balancer called a member that no router led to

- **Found by** an outside test of the clients.
- **Seen:** a member's subnet was taken off the router, or the router was set down, and the VIP still reached that VM. When the router got another subnet with that range, direct calls reached the new VM, and the balancer's the old one.
- **Cause:** a member kept its subnet for as long as that existed, and no lost interface had it looked for again.
- **Fix:** a member has a port only while its subnet is the one that it names, or a VIP's, or joined to those by a router. The pass after each write looks again when an interface changes, and the mending after an upgrade asks the same.
  A named subnet needs no router, as in Octavia, whose amphora is plugged into it.
- **Cost:** such a change reads each of the tenant's members.
- **Test:** `a_member_without_a_subnet_id_is_the_port_that_the_vips_routers_lead_to`, and the cases EB3a and EB3b.
- **Open:** a router that is down (EB3c). [That part of the fix was undone.](FB1-member-of-a-router-that-was-down.md)
