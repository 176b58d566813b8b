# C3. A VIP's port takes a QoS policy or is set down, to no effect (also X15)

- **Found by:** an outside test with real clients.
- **How it showed:** Both got 200, and traffic went on unlimited.
- **Cause:** No host has that port, and nothing refused them.
- **Fix:** The pass that ends every write ([A3](A3-vip-loses-its-subnet.md)) answers 501, as for `vip_qos_policy_id`. A port that is down already may still be given a VIP, because Octavia's own are down.
- **Test:** `a_vips_port_takes_no_setting_that_nothing_enforces`.
- **Cost:** None.
