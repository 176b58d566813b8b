# B100: a gateway that was away for a whole epoch led NAT ports to their old tenant (partly open)

**How it showed.** In a unit test of another road to [B30](B30-gateway-skips-an-epoch.md). A gateway is cut off or paused, so no relay tells it of the wrong backup's epoch.
The others do not wait for it if they have lost their config together with the store, and carry its address for another tenant. After the next restore it carried the first tenant's NAT ranges there at once.
So a reply for the other tenant went to that VM's host, which delivers it if a connection fits (promise 2). That last step was not run. Floating IPs already waited for the others' answers.

**Cause.** Only a relay's word made it doubt that its config was from just before the restore.

**Fix.** A gateway is in touch while its config is current, and stays so while it runs and every other gateway answers from its epoch. It keeps that time across a restart; without one it counts from the boot.
One that has been out of touch for a hold-down stays out of service after a restore until another shows that its own config was of no later epoch.
That is not needed if the new epoch's number is the very next. First all must have answered, or have had a second. Any that shows an epoch in between outweighs the others, even if it comes later.

**Attacked.** The first fix knew only of fences and pauses. It missed an agent that was stopped, and one that was cut off but not fenced. It also took the first answer, even beside one that knew better.
The second was attacked in unit tests with one restore, numbered by the clock, after a long outage: one, two and three gateways that are well, and one dead of two or three.
That showed how long a survivor waits (below). A restart showed [B140](B140-word-forgotten-in-a-restart.md). Upgrade, rollback and new clocks were only read, and no processes were run.

**Tests.** These failed before: `a_gateway_that_was_away_for_a_hold_down_asks_another_whether_it_has_missed_an_epoch`, `so_does_one_whose_agent_was_stopped`, `the_next_process_knows_for_how_long_the_gateway_was_away`,
`a_long_outage_counts_as_an_absence_only_while_another_gateway_is_silent` and `a_gateway_that_had_the_missed_epoch_outweighs_one_that_answers_first`. All are unit tests.

**Cost.** After a restore such a gateway waits for the others' reports. If none can say, it waits for the hold-down, and its connections end. That strikes a lone one that was stopped for a hold-down,
the survivor of two if the store and the other were both down that long, and one of several that is upgraded from 0.1.0 during the outage while no other answers.
Beside a dead gateway the hold-down begins only once that is back or retired: `the_only_survivor_then_waits_until_a_hold_down_after_the_dead_one_is_retired`.
A word of the header of `nat_record.table` that was always zero has the time. No message changes.

**With real processes.** The episode `gateways_away_for_an_epoch` plays nine ways to miss an epoch. With seed 4 one gateway is erased as in B30 and another is paused, and that was right at once.
The others leaked: see [B230](B230-nobody-named-the-missed-epoch.md), [B160](B160-epoch-shown-by-a-witness.md), [B162](B162-gateways-that-heard-nobody.md) and [B164](B164-majority-switched-off.md). [B161](B161-short-hold-down.md) is about short hold-downs.

**Still open.** Gateways that were cut off with a relay or a host saw only a long outage of the store. If all were switched off, they saw only a power cut. Since B230 the store, a relay, an API server or a host tells them.
That fails if the store is wiped after the missed epoch, their relay has restarted, and nobody who remembers that epoch has been heard yet. Every byte that they get is then as after one restore,
so no fix is possible but to stop all traffic to the outside for a hold-down at the usual end of an outage. `an_epoch_that_nobody_names_is_noticed` is expected to fail.
If no API server ran in the whole epoch, no receipt names it. Then only a host that had it can tell, and only until it reboots ([B320](B320-hosts-forgot-the-missed-epoch.md)).
