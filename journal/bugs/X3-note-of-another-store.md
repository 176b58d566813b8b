# X3: one start on an earlier store's disk spoiled the quorum notes

**How it showed.** Long afterwards, a dead member and a power failure needed an operator.

**Cause.** The first fix of S4 let a remembered log end only rise, even to that of another store's log.

**Fix.** The notes are gone ([S4](S4-old-disk.md)). That power failure now waits on purpose.

**Test.** `a_reboot_beside_a_dead_member_waits_for_it_or_for_an_operator_and_loses_nothing`.

**Cost.** See S4.
