# B1. A restore gave a VLAN back while another project was on it

- **Found by:** an outside test of restores.
- **How it showed:** red's VLAN had gone to green since the backup, and green's host missed the restore. Red's restored port was bridged at once, and the two exchanged packets.
- **Cause:** releases were heeded only by requests. What a backup has needs no request.
- **Fix:** a restore marks each bridged network that the live store lacks, and hosts carry nothing on it. Every second, the API servers compare those marks with [the releases](V3-restore-erases-sharing.md), and set or lift them.
- **Test:** `a_vlan_that_a_restore_gives_back_carries_nothing_while_a_host_may_bridge_it_for_another`, and the case B1.
- **Cost:** such a network starts about a second late. Hosts of 0.3.0 ignore the mark.

The rest that a restore gives back needs no mark. Gateways hold back public addresses and prefixes. Current hosts deliver a private address or a MAC to the restored port, and no mark would reach the stale host.

A wiped store cannot say which VLANs have changed projects. Marking all would cut every bridged VM off for as long as one host is away, so none is marked. A VLAN that changes projects while the command runs is marked a second after the switch.
