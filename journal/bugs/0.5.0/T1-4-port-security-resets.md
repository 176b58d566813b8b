# T1-4. Turning port security on resets open connections (open)

- **Found by:** an outside check of every promise.
- **How it showed:** a running VM was given port security and a group that admits everything. Its open TCP connections were reset.
- **Cause:** a port without port security keeps no flows, and only a SYN opens one, so its host takes them for lost.
- **Fix:** none yet.
- **Test:** [the known issue](../../../docs/known-issues.md#turning-port-security-on-resets-connections) names it.
