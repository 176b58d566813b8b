# B251: after a restore, an address went to a tenant that had long left it, although the next had just used it

**How it showed.** In a unit test, in an attack on [B200](B200-free-a-second-ago.md) and [B202](B202-lag-counted-short.md). An address had rested, and in the last second one gateway led it to its next tenant.
The other had missed that. The restore gave it back to the first tenant, whose VM got the replies there (promise 2).

**Cause.** B200 doubts only addresses that the note lacks. The note still named the first tenant if an unbound port had a range left there, or if a lag had kept the release in memory, as a dead third gateway does.

**Fix.** Beside other gateways, the note keeps both kinds from every tenant, and names the first only once all report that they were no further on, or the doubts have run out.
A first attempt left them out of the note, which let another tenant in too soon: `an_address_rests_although_it_was_released_long_ago_if_a_gateway_has_missed_that` caught that.

**Test.** `so_does_one_that_it_remembers_for_a_tenant_that_has_long_left_it` failed before, in both ways.

**Cost.** B200's, now also for an address that only unbound ports had. If the agent restarts before those reports, it rests for the whole hold-down. The note keeps its format, and has the fleet's id for such a tenant.

**Attacked.** In 54 unit runs with two well, level gateways: a bound, unbound or long released range, one restore or two, and either gateway first. The address never stayed dark.
B360 also named the first tenant too soon, by reading.
