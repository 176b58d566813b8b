# W10: a gateway on an old disk served a range that had a new owner, although another gateway had seen its newer disk

**How it showed.** In the simulator. Two gateways lagged behind the store, and one rebooted on an old disk. It waited while the other was ahead, and went into service when that lost its power.

**Cause.** The gateways' word that all have a revision on disk lets the store give addresses again. But they were witnesses to that only once a relay had brought it back to them ([R2](R2-old-gateway-disks.md)).

**Fix.** A gateway tells the other gateways the last revision that it has seen on every disk. No intact disk lacks that.

**Test.** `a_gateway_that_has_seen_more_on_anothers_disk_vetoes_it_for_good`.

**Cost.** A gateway that another has found on an old disk now waits for a relay even if the other dies, and even if no address was released.
Release 0.1.0 reports revisions that it has not logged. So a gateway that is rebooted into this release while no relay answers may be vetoed on an intact disk, until one does.
That is open: `a_gateway_that_reboots_out_of_the_first_release_serves_from_its_intact_disk`. Witnesses could ignore what 0.1.0 claims, but an old disk of that release would then serve, which is worse.
Comparing the sums of tenants' versions, which 0.1.0 does log, might tell the two apart. It was not built.
