# A new connection got a lost one's public port after a restore

**Found by** the simulator's seed 7000024000087, at a0f4608b.

**How it showed.** A new TCP connection took the public port of one that the same guest still had with that server.

**Cause.** The port's first host had never seen its guest. While that host was cut off, the port was bound elsewhere, where the guest booted and called out. The store was then lost, and the guest came to the first host in a run that named no parent.
That host still had its old config, so it presumed a first run. A presumed table becomes whole once current config shows no other host, and the restored config showed none.
The host checked for a restore only when a run began, and not between that and the confirmation.

The same mistake let a device without an alias go on with the port's last table after a restore, which may have erased a later run elsewhere.

**Fix.** A restore refutes a presumed table. After one, a port's last table is presumed only if the port or that table's term is younger. The run then needs a term, which gives it fresh ranges.

**A wrong guess** was that the new host should heed the erased one, which says each second that it has a table. That host may be dead, and the restored config can come first.

**Cost.** A run that is still presumed at a restore, or is a port's first without an alias since one, loses its earlier runs' connections, and opens no new one until it has a term.

**Tests.** `a_run_that_seemed_the_first_takes_no_port_of_one_that_a_restore_has_erased`, `a_bare_device_that_comes_after_a_restore_takes_no_port_of_a_run_which_that_has_erased`, and the seed.
