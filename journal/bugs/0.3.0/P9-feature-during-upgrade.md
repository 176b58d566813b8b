# P9. During an upgrade a new feature slipped through

- **Found by:** an outside check of the promises.
- **How it showed:** a request that had got 409 `UpgradeInProgress` got 201 in the millisecond in which the last old host changed relays. That host then dropped the whole tenant.
- **Cause:** the cloud's format was the lowest among the streams that were open at that moment. An agent without one did not count.
- **Fix:** the store lists the agents that have yet to be seen on a relay whose clients all support the newest format (`writer/follow/upgrades.rs`). In a store without that list, all are awaited. A relay also reported an arrival with the format from before it, and no longer does.
- **Test:** `writer/tests/writes/upgrades.rs`.
- **Cost:** an agent that is down holds back the new features until it returns or is retired, also if it was upgraded before it died. One key in the store, which older releases ignore.

Waiting some seconds before the format rises would not have covered a reboot. Relays and API servers are not enrolled, so an old one that is down still holds nothing back; it stops when it meets what it cannot read.
[CC4](CC4-absent-old-host.md) has two gaps that this left.
