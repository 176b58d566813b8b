# A restarted relay lets a newcomer talk to a stale host

- **Found by** a tester who played the others' leads.
- **Seen:** a host got its first VM of a tenant just after the relays had restarted. For 2 s that VM passed a rule at a stale host, which had been deleted 8 s before.
- **Cause:** a relay dated a loaded tenant's last revocation from the load, and so gave a newcomer no floor for 1.7 s.
- **Fix:** what a relay loads is a floor at once. [The head names the real revocation](SH9-a-restarted-relay-guesses-a-revocation.md), so that cuts off no host for a harmless edit.
- **Test:** `a_restarted_relay_gives_a_newcomer_the_stores_last_revocation_as_its_floor_at_once`, and the case LD6.
- **Cost:** if that revocation is under 1.7 s old, a host that lacks it loses the newcomer a little early.
