# B1. A restore gave a VLAN back while another project was on it

- **Found by:** an outside test of restores.
- **How it showed:** red's VLAN had gone to green since the backup, and green's host missed the restore. Red's restored port was bridged at once, and the two exchanged packets.
- **Cause:** releases were heeded only by requests. What a backup has needs no request.
- **Fix:** a restore marks each bridged network that the live store lacks, and hosts carry nothing on it. Every second, the API servers compare those marks with [the releases](V3-restore-erases-sharing.md), and set or lift them.
- **Test:** `a_vlan_that_a_restore_gives_back_carries_nothing_while_a_host_may_bridge_it_for_another`, and the case B1.
- **Cost:** such a network starts about a second late. Hosts of 0.3.0 ignore the mark.

The rest that a restore gives back needs no mark. Gateways hold back public addresses and prefixes. Current hosts deliver a private address or a MAC to the restored port, and no mark would reach the stale host.

## After a lost store

A wiped store cannot say which VLANs have changed projects, and to withhold all would cut every bridged VM off while one host is away. But a VLAN changes projects only once its ports' hosts have seen their deletion. So a host that has carried a network without a break knows that it is safe.

- **Fix:** every new epoch marks its bridged networks as in doubt, until no host can have a forgotten port. Only a host that carried such a network just before goes on with it.
- **Test:** `a_segment_in_doubt_is_bridged_only_by_a_host_that_has_carried_it_all_along`, `a_wiped_store_doubts_its_vlans_until_every_host_has_caught_up`, and the case B1b.
- **Cost:** meanwhile a host that is new to that tenant, or has lost its earlier config, carries nothing on those networks, and [their ports are `DOWN`](B1c-active-on-a-network-in-doubt.md). That lasts a second or two, or after a lost store until each silent host is retired.
- **Rejected:** marking a network that has no VM's device. A revived VM can start before the API servers have looked.
