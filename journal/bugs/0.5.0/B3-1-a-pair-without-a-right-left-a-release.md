# A pair that had no right to an address left a release of it

- **Found by** an outside test of [the fix for announced addresses](KN1-announced-address-in-a-partition.md), which caused it. No release had it.
- **Seen:** red held a virtual IP by the oldest pair. A port of blue's with a younger pair was deleted, and for 2 s the address was blue's. A VRRP MAC that both used fell silent likewise. And a restore that erased such a pair set red's untouched port down (B3-4).
- **Cause:** a release counted every pair as had by its port. That only delayed requests before. Now it made a reservation, which outranks a pair at hosts, and contested a port.
- **Fix:** a pair leaves a release only if no other project has a better right (`releases::has_right_to`). A MAC that another pair still has gets no reservation, and contests no port.
- **Tests:** `a_deleted_pair_reserves_nothing_that_another_project_still_has` and `a_restore_that_erases_a_pair_without_a_right_sets_no_port_down`.
- **Cost:** one more index entry for each pair with a MAC of its own.
