# B5. Hosts at different gateways each had a router's whole limit

- **Found by** an outside test of the core under faults.
- **Seen:** Two hosts, each cut off from another of two gateways, sent 3,850 and 3,847 kbit/s under a limit of 4,000.
- **Cause:** A gateway shared a limit out only among the hosts that it heard.
- **Fix:** A report says that its host misses some gateway's answers, and the others then pass it on. The two now send 1,973 and 1,966.
- **Test:** `hosts_that_reach_different_gateways_share_one_limit`, and the case B5, which failed without the fix.
- **Cost:** beside a dead gateway, each gateway passes on up to 200 reports a second for each busy limit.
- **Remains:** [B5b](B5b-a-split-doubles-a-shared-limit.md), where the gateways do not hear each other either.
