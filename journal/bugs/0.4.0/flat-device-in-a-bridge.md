# A VM reached a host's kernel if the flat network's device was in a bridge

- **Found by** a review of the release.
- **Seen:** with the kernel's default `rp_filter`, a socket on the host's underlay address got 20 of 20 datagrams. Nothing was logged.
- **Cause:** a filter on such a device would also stop the bridge's other ports, so it had none. But the bridge itself hands frames to the kernel, and it had neither a filter nor `rp_filter`. The agent also looked for a bridge only when the device's addresses changed.
- **Fix:** every second the agent lists all that lies above the device: its bridge or bond, macvlans and ipvlans, the far ends of a bridge's veths, and Open vSwitch's internal ports. Each that passes no frames on gets the filter that the device would have had. The upper ones get theirs before a lower one's is lifted, so adding a bridge opens no gap.
- **IPv6:** a new bridge has a link-local address, although IPv6 is off on the device below it. Its filter passes only what gets it another address: neighbour discovery, and DHCPv6's answers.
- **Test:** `a_flat_network_reaches_no_socket_of_a_host_by_the_devices_above_its_own`. The test machine's kernel has no bonds, ipvlans or Open vSwitch, so those were not tried.
- **Rejected:** refusing such a device. An operator who moves in from Neutron has it in a bridge until the last VM has switched.

## What remains

- A device that passes frames on has `rp_filter`, which the agent now turns on again each second. That left IPv6 open at a bridge with a macvlan on it, since a new bridge has IPv6 on. Such a device now drops the IPv6 for its own MAC, for all nodes and for solicited nodes, except what configures addresses. The agent may not write `disable_ipv6`, and netlink cannot set it. Under an ipvlan, which shares the MAC, IPv6 must still be off.
- A device that goes straight from one bridge to another has up to a second without a filter above it.
- A macvlan in another namespace cannot be seen, and loses its untagged IP if the device below it has no address. That was already so for the network's own device.
