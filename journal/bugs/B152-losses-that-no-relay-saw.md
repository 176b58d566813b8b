# B152: a relay that had started since a release named nothing

**How it showed.** [B73](B73-host-with-the-release.md) left it open, with a test that was expected to fail. A host got a release from a relay that had loaded the store after it, or from one of 0.1.0, and let a gateway on an old disk serve the address.

**Cause.** A snapshot does not show what was lost, and silence was taken to mean nothing.

**Fix.** Such a relay says so: this tenant may have lost anything up to this version. It tells only agents that lack that version, and only until `released` has passed. Agents say the same for each update of 0.1.0.
A rebooted gateway with an older version does without that tenant's addresses, and serves the others.

**Tests.** `a_relay_that_has_started_since_says_*`, `and_an_agent_says_so_for_a_relay_of_the_first_format`, `that_takes_nothing_from_other_tenants_*`.
`and_so_does_one_whose_relay_has_not_named_the_address` now passes. Its host is told what such a relay now says.

**Cost.** That gateway's disk may be intact, and the changes that it lacks harmless. The tenant then has no way out by it until a relay is back (promise 5), as on a host in [W3](W3-veto-of-a-whole-tenant.md).
It takes a gateway that was away since before the relay started, or one that lacks the last changes of a relay of 0.1.0. `nor_from_an_intact_disk_that_lacks_only_harmless_changes` is expected to fail.
Only a record of losses in the store could narrow that, and 0.1.0 keeps none. `given_up` has the optional field `below`.
Until the next release is recorded, what a host tells gateways in an outage is longer by about 30 bytes for each such tenant, up to 24.

**Attacked.** Each test fails without its part of the fix. The prices of B151 that remain have tests that are expected to fail: `nor_for_a_witness_that_dies_between_two_pages`, and `even_if_they_are_over_4096` for that many tenants.
An unread page may name any port, and a list without a limit would let a stolen host fill a gateway's memory.
