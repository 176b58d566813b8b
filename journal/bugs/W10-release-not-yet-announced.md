# W10: a gateway on an old disk served a range that had a new owner, although another gateway had seen its newer disk (partly open)

**How it showed.** In the simulator. Two gateways lagged behind the store, and one rebooted on an old disk. It waited while the other was ahead, and went into service when that lost its power.

**Cause.** The gateways' word that all have a revision on disk lets the store give addresses again. But they were witnesses to that only once a relay had brought it back to them ([R2](R2-old-gateway-disks.md)).

**Fix.** A gateway tells the other gateways the last revision that it has seen on every disk. No intact disk lacks that.

**Test.** `a_gateway_that_has_seen_more_on_anothers_disk_vetoes_it_for_good`.

**Cost.** A gateway that another has found on an old disk now waits for a relay even if the other dies, and even if no address was released.

**Too strict.** Release 0.1.0 reports revisions that it has not logged, so a gateway that was rebooted into this release while no relay answered was vetoed on an intact disk.
It does log the tenants' versions, and reports carry their sum. A gateway with such a log now counts as having any revision at which another held no more than it does. Reports also say what the
least sum was when a revision was on every disk, so later changes do not spoil that. Test: `a_gateway_that_reboots_out_of_the_first_release_serves_from_its_intact_disk`.
Cost: one more field in reports. A stolen gateway can lift a veto from such a log.

**Still open:** the only witnesses are hosts, which hold too few tenants to give a sum, or gateways that are ahead and have restarted since. An old disk of 0.1.0 holds and hears the same, and would cross tenants.
`so_does_one_that_reaches_no_other_gateway` is expected to fail.
