# S12: a router answers for its former address

**Found by** an outside test of the operator's tools.

**Cause,** by reading. 0.2.0 keeps `Router::public_address` as an unknown field, and nothing compares it with the gateway's address afterwards.

**How it showed.** After a rollback to 0.2.0, a new address and a second upgrade, pings to another project's unused floating IP were answered.

**Fix.** Such a router is one of `mending::leftovers`, which every API server looks for after its start and after the upgrade.

**Test.** `a_router_forgets_the_address_that_an_older_release_has_taken_from_it`, and the case S12.
