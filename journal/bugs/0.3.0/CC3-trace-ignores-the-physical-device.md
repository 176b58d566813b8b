# CC3: a trace passed a physical device that was down

- **Found by** an outside test of the operator's tools.
- **Seen:** A host's device for a provider network was down. No packet left, and the trace said "Sent to the outside".
- **Cause:** The datapath knows no devices, and the agent checked only the VMs'.
- **Fix:** The agent checks the wire's device too, in both directions. It also tells its relay, and `status`, which had said that all was well, names the host.
- **Left:** The port stays `ACTIVE`, since it still reaches the network's other VMs.
- **Test:** `guests_on_a_flat_network_talk_with_its_physical_machines_through_their_firewalls`, and the case CC3.
