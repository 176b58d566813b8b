# N22: one VM's move let late segments reach every VM on its host

**How it showed.** After any VM had come to a host, an earlier connection's segments passed all older flows there, for up to 7 minutes.

**Cause.** The time since which sequence numbers are exact was kept for the whole table.

**Fix.** It is kept for each port.

**Test.** `another_vms_move_lets_no_late_segment_through`.

**Cost.** None.
