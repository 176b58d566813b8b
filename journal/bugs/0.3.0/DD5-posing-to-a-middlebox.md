# DD5. The outside posed as the tenant to a middlebox's own rules

- **Found by** an outside test of [CG3's fix](CG3-outside-poses-through-a-middlebox.md).
- **Seen:** a firewall VM admitted only one of its tenant's subnets, and the VM behind it anybody. 20 of 20 forged datagrams passed both.
- **Cause:** by IPv4 the first host is the VM's, which translates. The firewall's host knew the packet for the outside's, and judged only its source.
- **Fix:** that host needs a rule for anybody too, and the first objects in case it is behind.
- **Test:** `the_outside_does_not_pose_as_the_tenant_to_a_filters_own_rules`, and the cases DD5a, DD5c and DD5d.
- **The same for a second middlebox** (DD5b). Its host gets the same frame whether the first middlebox has it from the outside or from a NIC on that subnet, and no host knows the first guest's routes.
  The wrong guess was that only a refusal of every such source at every middlebox would do. But a port with rules gets a packet only if it has a pair for the destination.
  So the first host asks the rules of all such ports, and refuses if one admits the source but not anybody.
  `the_outside_does_not_pose_as_the_tenant_to_a_second_middlebox` and the case DD5b show it.
- **Cost** of that: an outside that uses a range of the tenant's passes no middlebox while any port with such a pair trusts that range, even one that is not on its way, or while over 64 kinds of port have one. The case DD5e shows that, and is expected to fail.
