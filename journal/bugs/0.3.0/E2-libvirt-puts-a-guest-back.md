# A restart of libvirtd puts a switched guest back into Neutron's bridge

- **Found by:** an outside test of the connectors.
- **Showed as:** 5 of 5 pings from the old network reached a guest whose group admits none. After the agent's next restart the guest reached nothing.
- **Cause:** the agent took any device in a bridge for Neutron's, and nothing recorded a switch-over.
- **Fix:** a device that leaves its bridge, or has been served for a minute, is marked by its link group. The agent takes a marked device out of any bridge, also after its own restart.
- **Test:** `a_switched_device_is_taken_out_of_its_old_bridge_again`.
- **Cost:** the old network still reaches the guest until the agent has seen the change, and while the agent is down. Netlink cannot take a device out of Open vSwitch.

A record in the store would need a new step in the switch-over. The mark counts only with the agent's filter, which the way back removes, or a second import would take the guest at once.

**Open** is what the cost names, which is the case E2b. A filter on the device's egress that admits only marked frames was tried by hand, on a veth in a Linux bridge:

```sh
tc qdisc add dev tap clsact
tc filter add dev tap egress bpf da bytecode '4,32 0 0 4294963220,21 0 1 77,6 0 0 0,6 0 0 2'
```

It passed 0 of 5 frames of the old network, and 5 of 5 from a socket with that mark. It was not built into the agent, because it cuts guests off in two other ways. An agent of 0.3.0 sets no mark, so 0 of its 5 frames pass after a rollback.
And the documented way back, `tc qdisc delete dev tap ingress`, fails on a `clsact` qdisc and leaves the filter. It takes two releases: one that marks its frames and has the new way back, and then one that filters.
