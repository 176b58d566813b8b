# L8: a backup got connections long after the member was back

**Found by** an outside test of load balancers.

**How it showed.** 10 s after the primary was `ONLINE` again, 13 of 16 connections went to the backup.

**Cause.** A chooser left a failed member out for good, whatever its lease said, and waited only for the member that it had picked.

**Fix.** A failure's lease ends, and so does silence. A pick that such a member would make wrong, for a backup, by source or by load, puts it back and waits for its host.

**Test.** `a_backup_gets_no_connection_once_the_member_is_back`.

**Cost.** After a pause of 2 s, such a connection waits a round trip, or 200 ms if that host is dead. Failed members are asked twice as often.
