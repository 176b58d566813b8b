# A member's old host denied its flow, and another member took that

- **Found by** the simulator, seed 7000021002640.
- **Seen:** A host and a gateway had missed a member's move. The member opened a flow on its new host. The stale gateway sent the next datagram to another member, which got it.
- **Cause:** That claim saw the first one's note, but asked the member's old host, which still had its port and said a sure "no".
- **Fix:** A "no" counts as silence if both the asking and the answering host lack the config of that note. The claimant then asks for that config.
- **Cost:** Such a flow waits until one of the two hosts has it. The model has no moves, so it is unchanged.
- **Test:** `a_host_that_has_missed_a_members_move_takes_no_flow_of_that_for_another`.
