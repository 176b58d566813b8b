# H3. Mending edits an imported router

- **Found by:** testing. It came with the fix of [K18](K18-waiting-router.md).
- **How it shows:** an external network gets its first subnet between two imports, which are then run one project at a time. The router's project is left alone "because of edits in Meshgate".
- **Cause:** `mending::waiting_routers` also addresses imported routers, which raises their revision.
- **Fix:** an imported subnet gives an imported router no address. Neutron does, and the next import brings it. Leaving out every imported router was rejected: after the switch-over it would wait for good.
- **Test:** the case H3.
