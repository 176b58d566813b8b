# B1c. A port was `ACTIVE` on a network that its host did not carry

- **Found by:** a reading of the costs of the fix for [B1](B1-restore-gives-a-vlan-back.md#after-a-lost-store).
- **How it showed:** after a lost store beside a silent host, a provider network's VM moved to a host that was new to it. It passed no packet, and its port was `ACTIVE`.
- **Cause:** only a host knows whether it carries a network in doubt, and it did not say.
- **Fix:** its list of devices says so, and the port is `DOWN`. Nova still gets its event, since the guest may run.
- **Test:** the case B1c.
- **Cost:** a host with such a port lists its devices again after each change of config.
