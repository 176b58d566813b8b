# U3. One ARP from a macvlan took a guest's fixed IP for good

- **Found by** a test of the first fixes.
- **Seen:** Once the macvlan was gone, 0 of 100 datagrams arrived.
- **Cause:** [The fix for a bond](X1-fixed-ip-with-another-mac.md) made a claim of any question from another MAC, and never asked again.
- **Fix:** The host asks the guest, prefers the port's MAC, and confirms another every second.
- **Test:** `unsecured::a_fixed_ip_stays_with_its_ports_mac_while_the_guest_answers_from_that`.
- **Cost:** one ARP probe a second for such a guest.
