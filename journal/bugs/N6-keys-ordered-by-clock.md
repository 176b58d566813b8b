# N6: after a clock step, `retire` left tenants on the stolen host's keys

**How it showed.** The API servers' clocks went back five minutes, and a host was retired. A tenant whose key was made within that step kept it for a day.

**Cause.** A tenant's key was replaced if it was older, by the time of day, than the fleet's.

**Fix.** A keyring notes the fleet's count of thefts when each of its keys was made, and rotates while its oldest key's differs from the present one.

**Test.** `a_retirement_replaces_every_tenants_key_although_the_clock_has_gone_back`.

**Cost.** A new optional field, `Keyring.exposure`. Older keyrings lack it, so a cloud that has ever retired an agent rotates every key once after the upgrade, as after a retirement.
