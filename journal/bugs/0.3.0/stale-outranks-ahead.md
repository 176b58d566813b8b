# A host that was catching up ignored a sender's objection

- **Found by** the simulator's seed 6100000000014, one commit after 36fdad74.
- **Seen:** A host that had missed a restore delivered a SYN by a rule which that had erased. The sender had the restore.
- **Cause:** An agent learns what a batch takes away before it applies the batch. A sender between the host's version and that one counted as stale, and not as ahead.
  So its held packet was let go, by the host's own older config.
- **Fix:** `Tenant::lag_of` asks first whether the sender is ahead.
- **Test:** `a_sender_that_is_stale_too_binds_a_receiver_that_is_further_behind`, which fails without the fix.
