# S6: whois names the wrong VM or none

**Found by** an outside test of the operator's tools.

**Cause,** by reading. The log counts a time as covered if its server has the store, whatever the gateways have applied. Waiting for every gateway would make each answer uncertain beside a dead one.

**How it showed.** While the relays were cut off from the store, `whois` was certain of a floating IP's new holder, and the old one still sent from it.

**Fix.** An assignment that has ended *lingers* until its host has applied that, or every gateway has. If that takes over 3 s, an answer about that address and time is uncertain, and names both holders. One dead host or gateway makes none uncertain, except for a dead host's addresses on a provider network.

**Test.** The case S6.
