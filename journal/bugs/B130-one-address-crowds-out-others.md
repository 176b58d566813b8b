# B130: one address that was given up again and again crowded out the others

**How it showed.** In a review of [B73](B73-host-with-the-release.md)'s second fix. A tenant gave up one address, and then detached another 32 times while `released` stood still. Hosts no longer named the first, so a gateway on an old disk would serve it.

**Cause.** The lists kept the last 32 changes, and not the last 32 addresses.

**Fix.** Relays and agents keep only each address's last entry. That costs nothing, and changes no format.

**Test.** `an_address_that_is_given_up_again_and_again_crowds_out_no_other` failed before.
