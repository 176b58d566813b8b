# O23: an API server that starts while agents are away refuses connections for 4 s

**How it showed.** `make openstack` fails `test_a_boot_ends_well_although_all_of_meshgate_was_down_when_its_device_came`: Nova cannot connect to the restarted server.

**Cause.** [S16](S16-reads-from-a-lost-history.md)'s fix has a starting server hear the agents first, for up to 4 s, and it does not listen meanwhile.

**Fix.** It listens as soon as it has read the store, as 0.1.0 did, and holds requests until it may answer. A write that was held
is still answered within 5 s, with 504 if the store is slow just then.
It does not listen while it reads the store: at full size that takes 4 s more, and [its calls then failed](../failover.md) where another server could have had them.

**Test.** `a_server_that_waits_for_agents_takes_requests_and_holds_them`, and that check.

**Cost.** A call to such a server waits up to 4 s, although another might answer at once. Its `/healthz` says 503 meanwhile.
