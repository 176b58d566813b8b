# N5: a NIC that changed guests was filed under the old guest's run

**Found by** an outside test of NAT.

**How it showed.** A port went to another guest on its host while the agent was down for a second. At that guest's next move its TCP connections ended, and its UDP flows got other public ports.

**Cause.** A NIC that is attached late calls no hook, and found its run by the `device_id` in config that could be older than the device.

**Fix.** `Host::server_of` answers only once the store has confirmed the config since the device came. The agent then adds the device to the run's report, so that a restart needs no store. An upgraded agent renames a table that 0.3.0 has misfiled.

**Test.** `a_device_gets_its_ports_server_only_from_config_that_is_newer_than_the_device`, and `a_later_device_keeps_its_run_through_a_restart_without_config_until_it_is_opened_anew`.

**Cost.** One round trip to the store for each late NIC, which needed the store anyway.

**Not taken.** Matching again when the `device_id` changes would leave X5's leak. Finding the process that holds the device needs the right to read other users' open files.
