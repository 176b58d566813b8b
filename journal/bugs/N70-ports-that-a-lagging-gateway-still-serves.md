# N70: after a restore, two gateways led the same ports to two VMs

**How it showed.** Simulator seed 5000052065838, once replies to floating IPs were judged. A VM was deleted while one gateway heard no relay, and the store was restored more than a rest later.
The other gateway then carried the address for another VM of that tenant, and the first gave its reply to the deleted VM's port. In that seed the tenant had moved the address itself.
The test shows the same for a NAT range that the restore gives to another VM.

**Cause.** A gateway remembers a released address for longer while another gateway is behind, since that one still serves it. It remembered released ports for only 4 minutes,
and then took them for free. It also forgot after 4 minutes that it had itself been behind, and so may have missed a VM that the other still serves.

**Fix.** It remembers both for as much longer as the slowest gateway is behind, as it does for addresses. It allows at least 2 s, since it notices no shorter lag (seed 52077275). Those ports then rest until 4 minutes after every gateway has had the restore.

**Test.** `and_those_that_it_gave_up_long_ago_if_another_gateway_has_missed_that` failed without either half. The seeds are in `nor_do_those_that_once_did`.

**Cost.** If a gateway is dead or behind before a restore, ports that another VM has given up since then rest too. If the others have restarted or fallen behind meanwhile, so do the backup's ranges
that they lacked. Remove a gateway that will not return. `restore.note` lists those ports, in the same format.
