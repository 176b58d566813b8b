# R13: a forged UDP reply made config count as confirmed

**How it showed.** By reading. With the store down and one relay dead, anyone who answered probes in its place made a rebooted agent's config confirmed, however stale.

**Cause.** "No relay is ahead" went by the replies to probes, which are not authenticated.

**Fix.** They are now only the cue for a roll call over TLS. Each relay gives its revision and a random id, so that one cannot be passed off as two.
A reply can still make an agent wait up to 5 s for a relay, which is safe.

**Test.** `reboots::only_the_relays_themselves_can_confirm_config_without_the_store`.

**Cost.** One TLS handshake with each relay after a reboot in an outage. A 0.1.0 relay refuses the roll call, so beside one only the leader confirms.
