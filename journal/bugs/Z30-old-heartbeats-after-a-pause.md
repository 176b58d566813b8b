# Z30: a paused gateway took old heartbeats for new, and rested nothing after a restore

**How it showed.** As [N27](N27-behind-until-the-restore.md), on real processes. A gateway was paused, and the relays restarted. A free address went to another tenant, and a restore gave it back to the first.
Once resumed, the gateway led it to the first tenant at once, while the other gateway rested it.

**Cause.** Heartbeats from the start of the pause waited in its socket, and each said that it was current. [Z2](Z2-heartbeat-before-a-restore.md)'s fix believed them, so its config passed for complete.

**Fix.** After 1.2 s without a batch, none that is read in the next 600 ms ends staleness. What has waited is read at once, and then the stream has news or has ended.
An echo would be a proof, but a gateway beside a relay of 0.1.0 may get none, and would stay stale.

**Test.** `nor_does_one_that_was_paused_and_reads_old_heartbeats_first`.

**Cost.** A gateway that has heard no relay for 1.2 s counts as stale for 600 ms longer. It forwards meanwhile, unless a witness has vetoed it. A restore in that time has N27's cost.
