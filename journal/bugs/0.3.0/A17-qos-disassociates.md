# A17. A QoS policy disassociates a guest's floating IP

- **Found by:** an outside test of the API.
- **How it showed:** With a second router on the subnet, the PUT got 200 and the floating IP went `DOWN`.
- **Cause:** The refresh chose the best router again, and gave up if that was another.
- **Fix:** It checks only that the association's own router still works.
- **Test:** `a_guests_floating_ip_keeps_its_router_when_it_gets_a_qos_policy`.
- **Cost:** None.
