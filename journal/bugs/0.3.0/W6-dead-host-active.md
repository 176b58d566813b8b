# W6. The ports of a host without power read `ACTIVE` for 20 s

- **Found by:** an outside test of writes.
- **How it showed:** in a cloud without writes. A stopped VM also turned `ACTIVE` again, by the list that an earlier relay still had.
- **Cause:** a relay asked for confirmations only with changes, so a silent agent counted as present until TCP gave up.
- **Fix:** a heartbeat asks for a confirmation too, and an agent that leaves one unanswered for 2 s is gone. Older agents answer as well.
- **Test:** `an_agent_that_falls_silent_in_a_quiet_cloud_is_gone_within_four_seconds`.
- **Cost:** one small message a second from each idle host.

Such a port reads `DOWN` after about 6 s: 3 to notice, and the 3 that a host gets to find another relay. An earlier relay's list can still come back for those first 3 s. Dropping that list when another comes was rejected, since a late report would then drop the right one.
