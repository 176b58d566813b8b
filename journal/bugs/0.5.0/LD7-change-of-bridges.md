# A flat network reached a host during a change of bridges

- **Found by** a reading of the code (KN16), and played by an outside test of the reviewers' leads.
- **Seen:** an operator moved the network's device into a new bridge. A socket of that host got a guest's broadcasts for up to 0.9 s.
- **Cause:** the agent listed the devices above its own once a second.
- **Fix:** it also waits for the kernel's news of those devices, of their addresses, and of any that is put on them (`physical_filter/news.rs`). Other devices' news starts no listing, since a host has thousands.
- **The same elsewhere:** a device under an ipvlan had no filter, so its IPv6 reached the kernel. It now gets that of a device under macvlans, unless the ipvlan has an IPv6 address, which makes the host a machine of that network. Only that decision is tested, because the test machine's kernel has no ipvlan.
- **Tests:** `a_change_above_a_followed_device_ends_the_wait_and_another_devices_does_not`, and `a_bridge_under_an_ipvlan_passes_ipv6_on_only_if_that_has_an_address_of_it`.
- **Cost:** none that was measured.
- **What remains:** the kernel tells of a change after it has made it. So a new bridge is open for the milliseconds that the agent takes, and for as long as the agent is down. A filter on the device below cannot see which bridge a frame will go to.
