# EB5. A port without an address hid its namesake

- **Found by** an outside test of the clients.
- **Seen:** a server's name was NXDOMAIN on a network where that server had a second NIC without an address.
- **Cause:** the nearest port with the name won, although it had nothing to answer with.
- **Fix:** such a port is not in the table of names.
- **Test:** `a_port_without_an_address_hides_no_namesake`, and the case EB5.
