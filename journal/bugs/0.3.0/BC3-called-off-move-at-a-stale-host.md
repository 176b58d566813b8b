# BC3. A move that is called off silences a VM on a host without relays (open)

- **Found by** an outside test of cut-off hosts.
- **Cause:** senders name the rollback's generation. `host/ingress.rs` accepts that only if it has heard of the preparation, since a later generation may mean that the guest has run elsewhere.
- **Fix:** none was attempted.
- **Test:** the case BC3.
