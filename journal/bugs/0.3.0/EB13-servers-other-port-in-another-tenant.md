# EB13. A deletion was thrown away although its server ran on another owner's network

- **Found by** an outside test of the clients.
- **Seen:** Nova answered 404 for a while, and a running server's `network-vif-deleted` was never repeated. Its other port was on another project's network.
- **Cause:** [DB5](DB5-deletion-lost-while-nova-hides-servers.md)'s first fix looked for a plugged port in the deleted one's tenant alone.
- **Fix:** an API server keeps the plugged ports by their servers.
- **Test:** the case EB13.
