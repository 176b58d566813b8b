# X5: a NIC that had changed guests gave the old guest's metadata

**Found by** an outside test of the reviews' leads.

**How it showed.** A host and one API server were cut off, and a port went from one guest on that host to another. The new guest got the old one's metadata. After a mere restart of the agent it got none.

**Cause.** That of [N5](N5-nic-under-the-old-run.md). The API server then compared two old copies of the `device_id`.

**Fix.** N5's. Also, a hypervisor's guest without a run was given the configured server, so it is given none until the config is confirmed.

**Test.** `a_device_gets_its_ports_server_only_from_config_that_is_newer_than_the_device`.

**Cost.** A NIC that is attached while its host reaches no store has no metadata until it does. A namespace still goes by the config, as it has no report.
