# B1: after a restore, a range that 0.1.0 had left gave one tenant another's packets

**How it showed.** In a test of [N50](N50-forwarded-port-after-a-restart.md)'s fix. An API server of 0.1.0 leaves a range on an unbound port ([C3](C3-bound-again.md)), and another tenant gets the address.
A restore gives it back to the first. Gateways carried it at once, so replies for the second tenant reached the first's VM. Within one tenant, the range made a floating IP pass for a NAT address.

**Cause.** Such a range was set aside for packets, but the note of who had what still counted it.

**Fix.** A range that has once been set aside counts for nothing until its port is bound with it. The other tenant may also have come and gone unseen. So an unbound port's range shows whose an address was
only if the gateway has missed nothing for a hold-down, and was current or level with the others.

**Test.** `a_range_that_the_first_release_has_left_hides_no_other_tenant_from_a_restore`, `nor_one_that_the_gateway_has_not_seen` and `nor_does_a_range_that_the_first_release_has_left_on_it` failed before.
`an_unbound_ports_own_range_does_not_rest_after_a_restore` guards the cost.

**Cost.** If a gateway has restarted or lagged just before a restore, an address that only unbound ports had rests for a hold-down, as one that nobody had does.

**Attacked.** A restart alone did no harm, whoever had the address before it. An edit or the deletion of the unbound port did: [B40](B40-edit-of-a-port-with-a-leftover-range.md).
