# X4. Packets for a deleted VM were flooded to another project

- **Found by** an outside test of other reports' leads.
- **Seen:** 100 of 100 reached a port without port security, and so did those for a gateway that nobody had.
- **Cause:** An unknown MAC went to every such port.
- **Fix:** It goes only to the sender's project, and the receiver checks that too. Other projects' guests are asked by ARP. Nothing for the host's spare MAC is flooded.
- **Test:** `projects::a_unicast_for_an_unknown_mac_is_flooded_only_within_its_project`.
- **Cost:** none that was measured.
