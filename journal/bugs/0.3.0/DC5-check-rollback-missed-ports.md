# DC5. `check-rollback` missed ports that 0.3.0 refuses to edit

- **Found by** an outside test of the operator's tools.
- **Seen:** it listed nothing. After the rollback, a port with 32 addresses and an automatic one could not be bound, and one with an empty `domain-name` took no other DHCP option.
- **Cause:** for 0.3.0 it compared only the schemas. [A14](A14-guest-blocks-subnet.md) and [P7](P7-empty-domain-name.md) allow new values in old fields.
- **Fix:** it lists both, for either release.
- **Test:** the cases DC5a and DC5b.
