# O23: an API server that starts while agents are away refuses connections for 4 s

**How it showed.** `make openstack` fails `test_a_boot_ends_well_although_all_of_meshgate_was_down_when_its_device_came`: Nova cannot connect to the restarted server.

**Cause.** [S16](S16-reads-from-a-lost-history.md)'s fix has a starting server hear the agents first, for up to 4 s, and it does not listen meanwhile.

**Fix.** Open. It should listen at once, and hold requests until it may answer.

**Test.** That check, which is not yet marked as expected to fail.

**Cost.** None.
