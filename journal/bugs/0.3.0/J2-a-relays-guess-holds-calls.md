# After the relays restart, a host that hears none opens no connection

- **Found by:** an outside test of the fixes after 0.3.0.
- **Showed as:** 0 of 10 connections opened, although the tenant had only gained ports.
- **Cause:** a relay takes the version at its start for the last that took a permission away, and [senders now pass that on](F1-stale-receiver-admits.md).
- **Fix:** an agent that held that version keeps what it knew.
- **Test:** `a_restarted_relays_guess_does_not_replace_a_known_revocation`.
- **Cost:** none.

A sender that first got that version from a restarted relay still passed the guess on. Since [J3's fix](J3-cut-off-host-refuses-too-much.md) it objects only to what its rules refuse.
The guess now counts only for the ports that a gateway cannot judge. Storing the version with the tenant would end that too, and was not built.
