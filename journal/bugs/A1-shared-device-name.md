# A1, D1, R3: a VM is joined to another tenant's port

**How it showed.** Two tenants' ports on one host had ids that began alike, and so one TAP name. After an agent's
restart, or a VM's reboot, the other tenant's VM got 20 of 20 datagrams.

**Cause.** The name has 40 bits of the id, ids were a public function of the project and a counter, and of two ports
with one name the agent took the later.

**Fix.** New ports never share a name: see [X5](X5-names-made-to-collide.md). For older ports, the API refuses to place
two with one name on a host. It finds them by an index, and guards the other tenant's version, so two servers cannot
race past it. An agent gives a device that two ports name to neither, and never passes it from one port to the other.
The first try scanned every tenant, lost races, and gave the device to whichever port stayed.

**Test.** `two_ports_with_one_device_name_are_never_placed_on_one_host`,
`a_device_never_goes_to_a_port_that_only_shares_its_name`.

**Cost.** Two index entries for each port in each API server. A VM that booted while its name was shared needs a new
device.
