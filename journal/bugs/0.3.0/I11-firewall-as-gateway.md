# I11. A firewall VM could not have the gateway's address

- **Found by** an outside test of isolation.
- **Seen:** With DHCP on, it got 0 of 100 datagrams.
- **Cause:** The host answered ARP with its spare MAC before asking anybody.
- **Fix:** The host also asks the ports without port security, and corrects the guests when one answers. From then on it passes the question on.
- **Test:** `unsecured::a_firewall_has_the_gateways_address_although_dhcp_is_on`.
- **Cost:** a first packet may go to the spare MAC, and is lost.
