# FA7. A router's further address was a name server's

- **Found by** an outside test of the fix for [EB12](EB12-name-servers-address-was-drawn.md).
- **Seen:** a project's router took the external subnet's name server's address for its NAT.
- **Cause:** further addresses were drawn from the whole pools.
- **Fix:** they use the same pools as any other claim.
- **Test:** the case FA7.
