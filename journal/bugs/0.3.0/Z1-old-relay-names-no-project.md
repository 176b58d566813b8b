# Z1. An agent that was upgraded before the relays dropped a guest's virtual IP

- **Found by** an outside test of upgrades.
- **Seen:** all that a guest project's VM sent from its virtual IP was dropped as `spoofed`.
- **Cause:** a relay of 0.3.0 names a port's project only in its detail. So the host knew its own ports' projects, and took every other port for the owner's, the guest's reserving port too.
- **Fix:** hosts compare projects only as a newer relay names them, which it now does for their own ports too. A project that is known stays so.
- **Test:** `a_guest_sends_from_its_virtual_ip_although_an_old_relay_names_no_project`.
- **Cost:** until it has heard a newer relay, such a host keeps projects apart only as 0.3.0 did. It then gets each tenant afresh.
