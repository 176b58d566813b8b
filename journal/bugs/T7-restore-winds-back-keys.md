# T7: a restore ended all traffic of a host that heard no relay

**How it showed.** With a backup from before the last rotation, that host answered 0 of 398 datagrams.

**Cause.** The restore brought back the backup's keys, and the other agents dropped those in use.

**Fix.** A restore keeps the live keyrings. For a wiped store, every change to a keyring carries a receipt, sealed under a key that is in each backup. Agents list their receipts in their hellos, a relay holds back the updates of one that is ahead, and an API server writes the keys back.
Agents could instead have kept both keys, but then each needs a choice of key for each peer, and a new host can speak with nobody. Deriving keys from one root would have let an old backup give all later keys.

**Test.** `an_agent_keeps_its_keys_until_a_restored_store_has_taken_them_back`, `a_receipt_that_is_forged_or_older_changes_nothing`, and both `an_old_backup_*` in `linux/restores.rs`.

**Cost.** About 100 bytes for each keyring, in the store and in each hello, and for the fleet's about 30 for each of up to 256 retirements. After a restore into a wiped store, agents that are ahead wait for an API server. A backup with an agent's files gives the fleet's present key. Until the rotation after a restore, a relay could forge a receipt.
