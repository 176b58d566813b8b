# Y1: a host that came back without its VM stopped a pool

**Found by** a test of this release's fixes, before the release.

**How it showed.** For one timeout, no connection to a `LEAST_CONNECTIONS` pool opened, although its other member was healthy.

**Cause.** [L12](L12-slow-first-check.md)'s fix had choosers wait for any member that was last saved as healthy.

**Fix.** A host asks for that only while it has the guest's device. A chooser heeds it only where passing over would use a backup or break persistence.

**Test.** `a_host_that_returns_with_a_stopped_or_hung_vm_stops_no_other_member`.

**Cost.** None.
