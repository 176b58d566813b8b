# N63: `status` passed while a NAT address still rested after a restore

**How it showed.** Found by reading, and shown by the test. A gateway restarts, the store is restored, and a VM gets a range on an address that had no user in the gateway's config.
Its packets were dropped for the whole hold-down of 20 minutes. `status` failed only for the first 4.

**Cause.** The rest is right, since another tenant may have had the address unseen. But the warning looked only at the rest of ports.

**Fix.** The gateway also warns from the first packet that a range loses to that doubt, until the doubt ends or the address has no user. The line in `status` names both waits.

**Test.** `an_address_that_had_no_users_is_reported_for_as_long_as_it_rests` failed before, at 240 s.

**Cost.** `status` can fail for up to a hold-down after a restore, also if the gateway had only fallen behind, or the restore followed another.
