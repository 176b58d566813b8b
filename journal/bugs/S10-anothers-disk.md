# S10: a member started under another's identity

**How it showed.** After a power failure A was given a copy of B's folder, and started as B. One member then never served.

**Cause.** Nothing said whose a disk was.

**Fix.** The member's name is written among etcd's files, and another's disk counts as damaged. A running member whose identity the majority does not list at its address is replaced.

**Test.** `a_member_with_a_copy_of_anothers_disk_does_not_start_on_it`.

**Cost.** A member that is renamed is replaced.
