# KN28. A forced start served the old epoch for a moment

- **Found by** the project's own list of known bugs.
- **Seen:** a rebooted agent could be confirmed on config that lacked writes, before the epoch ended.
- **Cause:** only the forced member kept its port shut. A member that was running served as soon as it had a majority.
- **Fix:** the forced member first has each running one restart under the same order. Waiting members do not rejoin until the epoch has ended.
- **Test:** `after_a_forced_start_no_member_serves_the_old_epoch`.
- **Cost:** one more restart of etcd, on members that have no majority anyway. A member that is silent during the command, and joins within that moment, can still serve. The loss itself [has a proof](../0.3.0/K23-every-disk-lost-or-old.md).
