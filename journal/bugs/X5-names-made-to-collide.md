# X5: device names can be made to collide

**How it showed.** With the first fix of A1, a stale host still joined a VM to another tenant's deleted port, two
bindings could race, and whoever bound first kept the victim off a host.

**Cause.** A tenant could get a port with a name of its choice, by using up ids. Random ids alone would not help: among
90,000 VMs, one try in 12 million hits some name.

**Fix.** A new port's id lies a random step of up to 65,536 above the last, so lists stay oldest first. An id is skipped
if any port of any tenant has its name. What is left is chance: a new port must hit one that was deleted and that its
own stale host still has, at 2^-40 for each such port. Aiming saves only the first 2^24 of those 2^40 tries. Pairs that
release 0.1.0 made keep their ids, and `status` fails until one is replaced.

**Test.** `a_ports_id_cannot_be_foreseen`, `no_new_port_gets_a_device_name_that_any_tenants_port_has`.

**Cost.** Ids take two or three more bytes in records. After 16 million ports in one epoch, a tenant's further ports are
listed in no order, and a deleted one's id comes back with a chance of 2^-38 for each new port.

Scattered ids also undo the bitmap in which agents and relays keep them: each port takes a word of its own, some 14 bytes of a hello where it took about one
(reckoned, not measured). A hello lists at most 87,000 ports, and the other tenants may come as snapshots.

**Pairs from 0.1.0.** A host that misses the deletion or the move of one would join the other's VM to it. So the other is placed there only once that host has
applied the change. The first try asked only whether the host was connected, and a server that started after the deletion knew nothing of it.

A stored mark on the name was not enough either, since 0.1.0 may have done the deleting. So the burden is reversed: a new port is stored as having had a name of its own.
Any other is placed only on a host that has been connected since the server loaded the store. So is one whose name has a `shared-name/` key, which covers a namesake that
0.1.0 makes during an upgrade. 
**In a rollback** 0.1.0 could both make a namesake for a newer port and delete it, while a host stayed cut off and no newer server ran. But it counts its ids one by one, and leaves a new field of the head,
`checked_id`, behind. A server that loads the store works out the names of the ids in between, and marks each that a newer port has. Only then does the field move on.
Test: `a_namesake_that_the_first_release_makes_and_deletes_during_a_rollback_is_known`. Cost: up to 10 bytes in a head. If over 4 million ids are unchecked, every name counts as shared, and stays so: no port is then bound to a host that has been away since the API server started. Builds between 0.1.0 and this field left random steps unchecked, so 130 of their ports are enough.

**Broken again.** A server that started took a connected host for one that had the deletion. For a name that is known to have been shared, the host must now have applied all that the server loaded.
Test: `a_host_that_is_connected_to_a_new_server_must_still_have_applied_the_deletion`. For other ports of 0.1.0 being connected is still enough, or each start would refuse their moves for seconds.

Tests: `a_port_whose_name_was_shared_is_not_placed_on_a_host_that_is_out_of_touch`, `a_server_that_starts_knows_of_a_shared_name_whose_other_port_was_deleted`,
`a_port_of_the_first_release_is_placed_only_on_a_host_that_has_been_heard`.

Cost: a port of 0.1.0 cannot be bound to a host that has been away since the API server started (503, after a wait: [N60](N60-binding-refused-just-after-a-restore.md)). Two bytes in a port's record, and one global key
for each shared name. Release 0.1.0 keeps the first and ignores the second.
