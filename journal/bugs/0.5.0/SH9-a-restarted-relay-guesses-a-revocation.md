# Restarted relays cut off a host that has missed no revocation

- **Found by** an outside test of relays and stale hosts.
- **Seen:** a host that nobody carried missed one new port while the relays restarted. It lost its peers and the outside.
- **Cause:** the store did not say which version had last taken a permission away, so a relay took the one that it loaded.
- **Fix:** each write saves that in the tenant's head. A server of 0.5.0 would carry such a field along unchanged, so a second one names the version at which it was true. If that is not the head's, the relay guesses as before.
- **Test:** `a_tenants_head_names_its_last_revocation_unless_an_older_release_has_written_since`, and the case SH9.
- **Cost:** two numbers in each head, and one copy of each object that a write replaces.
- **Kept:** `Follower::narrow`. In an upgraded store, a tenant's last revocation is a guess until its next one.
