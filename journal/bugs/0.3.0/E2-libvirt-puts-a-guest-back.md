# A restart of libvirtd puts a switched guest back into Neutron's bridge

- **Found by:** an outside test of the connectors.
- **Showed as:** 5 of 5 pings from the old network reached a guest whose group admits none. After the agent's next restart the guest reached nothing.
- **Cause:** the agent took any device in a bridge for Neutron's, and nothing recorded a switch-over.
- **Fix:** a device that leaves its bridge, or has been served for a minute, is marked by its link group. The agent takes a marked device out of any bridge, also after its own restart.
- **Test:** `a_switched_device_is_taken_out_of_its_old_bridge_again`.
- **Cost:** the old network still reaches the guest until the agent has seen the change, and while the agent is down. Netlink cannot take a device out of Open vSwitch.

A record in the store would need a new step in the switch-over. The mark counts only with the agent's filter, which the way back removes, or a second import would take the guest at once.

**Open.** No attempt was made on what the cost names. A filter on the device's egress that admits only the agent's frames might close it.
