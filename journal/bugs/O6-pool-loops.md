# O6: a second public subnet, or a TUN device that was down, looped packets

**How it showed.** A packet for a public subnet outside `PUBLIC_POOL` went round between the border router and a gateway 32 times. Its floating IPs read `ACTIVE`, and
carried nothing. The same loop followed when the TUN device went down.

**Cause.** The unit routed one prefix, and whatever else arrived followed the default route back.

**Fix.** The agent routes each pool, and each address that a port has outside the pools, unless it leads into a TUN device already. A blackhole route
stays behind each. The unit's filter forwards nothing that neither comes from nor goes to the TUN device, which also covers the rest of a subnet, and the time before the agent has config.

**Test.** `a_second_public_subnet_is_routed_in_and_never_back_to_the_border`. `deploy/rehearse` runs the unit's own lines.

**Cost.** A gateway's machine needs `nft`, and is no router for anything else. Deleting a pool's route no longer drains a gateway, because the agent puts it back.
