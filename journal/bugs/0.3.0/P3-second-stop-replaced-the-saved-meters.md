# P3: a restart after a reboot lost a host's counts

**Found by** an outside check of every promise.

**How it showed.** 200,000 bytes were billed as 0, and no host was named as silent.

**Cause.** The unit copied the meters over the last boot's copy at every stop.

**Fix.** Each boot has its own copy. The agent reports all that are under 7 days old, and keeps the latest 16.

**Test.** `the_units_copies_of_several_boots_are_all_reported` runs the unit's own command. The case P3.

**Cost.** Up to 10 MiB on a host's disk. It needs the new unit.
