# DD1: IP packets in a guest's own VLAN were not billed

- **Found by:** an outside test of [DA3's fix](DA3-bills-counted-arp-and-padding.md), which had caused it.
- **Showed as:** 200 tagged packets of 1,000 bytes between two VMs without port security counted as none.
- **Cause:** that fix looked for IP only right behind the Ethernet header.
- **Fix:** it looks behind the tags.
- **Test:** `an_ip_packet_in_a_guests_own_vlan_is_counted`, and the case DD1.
