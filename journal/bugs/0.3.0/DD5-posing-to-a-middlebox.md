# DD5. The outside posed as the tenant to a middlebox's own rules (partly open)

- **Found by** an outside test of [CG3's fix](CG3-outside-poses-through-a-middlebox.md).
- **Seen:** a firewall VM admitted only one of its tenant's subnets, and the VM behind it anybody. 20 of 20 forged datagrams passed both.
- **Cause:** by IPv4 the first host is the VM's, which translates. The firewall's host knew the packet for the outside's, and judged only its source.
- **Fix:** that host needs a rule for anybody too, and the first objects in case it is behind.
- **Test:** `the_outside_does_not_pose_as_the_tenant_to_a_filters_own_rules`, and the cases DD5a, DD5c and DD5d.
- **Open** for the rules of a second middlebox, which is the case DD5b. No fix was built.
  Its host gets the same frame whether the first middlebox has it from the outside or from a NIC on that subnet. And no host knows the first guest's routes.
  So only a refusal of every such source at every middlebox would do. That would end what is promised to an outside that really uses such a range: it gets in where anybody may.
