# A switched guest went back to Neutron's bridge when it was stopped and started

- **Found by** a review of the release, with real libvirt and QEMU.
- **Seen:** its port was `DOWN`, it no longer reached the outside, and 5 of 5 pings from the old network passed a group that admits none.
- **Cause:** the only record of a switch-over was a mark on the device. libvirt makes a new device at each start, in the bridge that the guest's description still names.
- **Fix:** a host reports a switch-over in its list of devices until its config has it, and an API server saves it with the port. A device of such a port is taken out of any bridge, on any host. A device that 0.4.0 has marked is reported in the same way after the upgrade.
- **While the agent is down,** libvirt's hook does that. The agent leaves it an empty file for each switched port.
- **Tests:** `a_switched_guest_stays_off_its_old_network_on_any_device_and_any_host`, two in `agent/net/taps/tests.rs`, and the case E2b.

## Why the store

A file on the host would have been simpler. But it misses a guest that migrates, and a host that loses its disk. It would also outlast `import --undo` while the agent is down.

A record that outlasts the device makes a false one worse, since it would take a guest from Neutron for good. Neutron too takes a device out of its bridge, once the guest has stopped. So only a device with a carrier is reported.
0.4.0 also marked a device that had never been in a bridge only if some event came after its first minute. A timer does that now.

## The old network reached a device that was put back

[The last attempt](../0.3.0/E2-libvirt-puts-a-guest-back.md) was an egress filter that admits only frames with the agent's mark. It was not built, because an agent of the release before sets no mark, and a rollback would cut its guests off.

The filter now reads the frame's class instead. A bridge passes a frame on as a broadcast, a multicast or another machine's, and a packet socket's frame is none of those. So it needs nothing from the agent.
It takes a `clsact` qdisc, on which the documented `tc qdisc delete dev TAP ingress` fails. So the agent goes back to an `ingress` qdisc when the port leaves, and the guide now has a command that deletes either.
A filter on the root qdisc would have avoided that, but it needs `sch_prio`, and gives a device with many queues one lock.

## What remains

- By reading, Open vSwitch resets the class of a frame that comes from an internal port in another namespace, such as that of Neutron's L3 agent. The filter passes those. Open vSwitch was not tried.
- After a host's reboot, the hook has no file until the agent has its config. A guest that starts before that is on its old network until then.
