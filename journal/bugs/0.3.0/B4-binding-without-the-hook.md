# B4: a restarting host took bindings although libvirt lacked the hook

**Found by** an outside test under faults.

**Cause.** `lacks_hook` read only a connected host's list of devices.

**Fix.** It also reads that of a host which has just left its relay, as `physical_networks` does.

**Test.** The case B4.
