# DH3: neighbours miss a port's new MAC on a provider network (open)

- **Found by:** an outside test of provider networks.
- **Shows as:** a neighbour lost all of 50 datagrams after a port was unbound, and got another MAC and another VM. On a tunnelled network it loses none.
- **Cause:** a host remembers the addresses that a port has lost, but not its former MAC, so such frames go to the wire. No fix was attempted.
- **Test:** the case DH3.
