# The agent takes a guest that is still on Neutron

- **Found by:** an outside test of the connectors.
- **Showed as:** a hard reboot between the import and the switch-over cut the guest off, if the switch took over 5 ms to bridge its new device.
- **Cause:** the agent attached to any device outside a bridge, and never let go.
- **Fix:** it lets go of an [unmarked](E2-libvirt-puts-a-guest-back.md) device that a bridge takes, and lifts its filter.
- **Test:** `a_new_device_that_neutrons_switch_takes_late_is_left_to_it`.
- **Cost:** for those milliseconds the guest is on Meshgate, and its port may read `ACTIVE`.

Waiting before attaching would delay every later boot and move of an imported guest.

The case E5 later failed on a busy machine, in 3 of 3 runs, through a fault of its own. While libvirt starts a guest, a first device of that name comes and goes.
If the stand-in for the switch saw that one, it ended with `EINVAL`, and nothing bridged the guest. It now goes on if the device is gone. A first guess, that this device had another name, was wrong.
