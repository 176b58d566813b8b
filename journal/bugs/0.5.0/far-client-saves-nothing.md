# A client 400 ms from the store saved nothing

- **Found by** an outside test of zones, as a lead.
- **Seen:** an API server that far away found no member.
- **Cause:** a member's status had 400 ms to arrive, however far it was.
- **Fix:** it gets three times the last round trip if that is longer, up to 1.5 s.
- **Test:** `a_client_that_is_far_from_every_member_saves_its_writes`.
- **Cost:** after one slow answer, a client takes longer to leave a member that then freezes. A handshake still has 1 s, so the limit is now about 480 ms.
