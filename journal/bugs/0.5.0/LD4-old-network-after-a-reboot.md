# After a reboot, the old network reached a switched guest

- **Found by** a reading of the code (KN15), and played by an outside test of the reviewers' leads.
- **Seen:** a host rebooted while the store was down. Libvirt started a guest in the bridge from which it had been switched over, and it answered 20 of 20 pings that its group forbids.
- **Cause:** the agent told the hook of its switched ports by files under `/run`, and learned of those ports only from a confirmed config.
- **Fix:** each note is also on the config disk (`net/taps/switched.rs`), and the hook reads both. An agent that starts copies them to `/run`, for a hook that cannot see that disk, and takes any noted device out of its bridge. With its first confirmed config it removes the notes of ports that have left.
- **Tests:** `a_switched_device_is_kept_from_its_old_bridge_after_a_reboot_until_a_config_lacks_its_port`, and the case `switched_guest_starts_early`.
- **Cost:** a thread, and one sync for each switch-over. Libvirt in a container needs one more volume.
- **What remains:** a host with an empty disk and no config holds the same bytes for a switched guest as for one that is still Neutron's, which it must leave in its bridge.
