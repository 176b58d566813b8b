# B100: a gateway that was away for a whole epoch led NAT ports to their old tenant (partly open)

**How it showed.** In a unit test of another road to [B30](B30-gateway-skips-an-epoch.md). A gateway is cut off or paused, so no relay tells it of the wrong backup's epoch.
The others do not wait for it if they have lost their config together with the store, and carry its address for another tenant. After the next restore it carried the first tenant's NAT ranges there at once.
So a reply for the other tenant went to that VM's host, which delivers it if a connection fits (promise 2). That last step was not run. Floating IPs already waited for the others' answers.

**Cause.** Only a relay's word made it doubt that its config was from just before the restore.

**Fix.** One that has been fenced, or paused for a hold-down, stays out of service after a restore until another gateway shows that its own current config was of no later epoch.

**Test.** `a_gateway_that_was_away_for_a_hold_down_asks_another_whether_it_has_missed_an_epoch` failed before.

**Cost.** After a restore such a gateway waits for another's report. If none can say, it waits for the hold-down. No format changes.

**Still open.** An agent that was stopped for that epoch, on a machine that ran on, does not know how long it was away. Doubting every new process would end connections when an agent restarts during a restore
while the other gateways are down. `so_does_one_whose_agent_was_stopped` is expected to fail. By reading, the same holds for one that is cut off but not fenced (R1), and if the first to answer has missed the epoch too.
