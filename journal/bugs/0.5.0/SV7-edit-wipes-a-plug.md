# A later edit wiped an SR-IOV port's `network-vif-plugged`

- **Found by** an outside test of what projects share.
- **Seen:** while Nova answered 503, such a port was bound and then given an address. Nova got only `network-changed`.
- **Cause:** a port had one saved event for each server, and a write could cause only one.
- **Fix:** the edits of a port of hardware have a key of their own, and a write can cause both events. The plug keeps the old key, so that a server of 0.5.0 still delivers it.
- **Tests:** `nova_hears_of_a_port_of_hardware_as_soon_as_it_is_bound`, and the review's case SV7.
- **Cost:** a rollback loses such a `network-changed` if it is still unsent.
