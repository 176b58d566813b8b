# DA4. Physical machines did not follow a virtual IP to a stand-in

- **Found by** an outside test of the promises.
- **Seen:** the holder gave the address up, or was paused. VMs reached the other guest after 1 s, and a physical machine only once its own ARP entry had expired.
- **Cause:** a stand-in announces nothing, and hosts corrected only their own guests.
- **Fix:** a host announces on the wire when its guest takes an address from another port without announcing it, unless a machine has taken that.
- **Test:** `the_wire_is_told_of_a_guest_that_stands_in_for_a_virtual_ips_holder`, and the cases DA4a and DA4b.
- **Limits:** it is one frame, as a guest's own may be. If that is lost, the machine's entry must expire.
- **Rejected:** announcing at each change of the holder in the tables. A host that starts with old config would draw the address away from a machine.
