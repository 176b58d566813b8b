# B4-4. A route on a second router ends open connections (open)

- **Found by:** an outside test of this release's fixes.
- **How it showed:** a client reached a VIP through two routers. The second got a route for the VIP by way of a middlebox, and all open connections hung.
- **Cause:** [T1-3's fix](T1-3-a-route-ended-a-vms-balanced-connection.md) tries other routes only on the first router.
- **Fix:** none yet.
- **Test:** the case B4-4, as an expected failure.
