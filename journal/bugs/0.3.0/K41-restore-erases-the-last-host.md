# K41: a restore erased the host that had a guest's table

**Found by** the simulator. Its seed 7000000000105 at cbfe930c has the same cause.

**How it showed.** The store went back to before a move, and the guest was migrated to the backup's host. Its TCP through NAT ended.

**Cause.** A run names its parent's host by a tag, and only bindings have addresses.

**Fix.** The erased host tells the port's other hosts once a second that it exists. They then ask it too, by name. [The earlier attempt](../C40-lost-in-a-restore.md) offered tables and chose by sequence numbers. This one chooses nothing, so the model is unchanged.

**Test.** `a_guest_that_is_moved_back_to_the_backups_host_keeps_its_connections`. Tests that used this loss as their fault now kill the erased host.

**Cost.** One message a second to each earlier host of such a port, while its table is kept.

[BE6](BE6-restore-erases-the-last-host.md) has what that left.
