# Z2: one heartbeat undid N27's fix

**How it showed.** As N27: a gateway that had long heard no relay carried, straight after a restore, an address that
another tenant had had until then. It took a relay that spoke before it sent the restore. One does so while the gateway
hands back receipts, which follows any change of keys since the backup of a wiped store.

**Cause.** Any batch from a fresh relay made the gateway's config count as current, even one that left everything out.

**Fix.** Only a batch that is current ends staleness. Others still keep a gateway that is current from going stale.

**Test.** `nor_does_one_that_hears_heartbeats_before_it_is_sent_the_restore`.

**Cost.** N27's, in these cases too.
