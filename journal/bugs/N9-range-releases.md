# N9: releases of ranges in an outage, and across a restore

**How it showed.** A VM had 64 of its 128 ports in an outage. And a late release from before a restore took a range that was in
use again.

**Cause.** The host stopped using a range before it knew that the store could answer. The store did not look at a release's epoch.

**Fix.** A host begins a release only within 5 s of a relay's echo. The store ignores a release from an earlier epoch. A release
that began just before an outage still keeps its range unused, since it may have been saved. The VM then has four times its recent
peak.

**Test.** `a_vm_keeps_all_its_ports_while_the_store_is_down`, `a_release_from_before_a_restore_takes_no_range`.

**Cost.** None.
