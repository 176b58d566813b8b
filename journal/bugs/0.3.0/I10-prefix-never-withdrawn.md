# I10. A deleted IPv6 prefix was never withdrawn

- **Found by** an outside test of isolation.
- **Seen:** A guest that was down or moving kept its dead address, and 0 of 50 datagrams got out.
- **Cause:** A withdrawal was sent once, from the process's memory.
- **Fix:** A network lists its former subnets for one lifetime. Hosts send withdrawals with every advertisement, and at once when a port comes up.
- **Test:** `advertisements::a_deleted_prefix_is_withdrawn_whatever_its_guest_or_its_host_has_missed`.
- **Cost:** an optional field in a network's record, with up to 16 entries.
- **Remains:** what only a port's edit has ended is forgotten by a move or a lost log. Subnets deleted before the upgrade are not listed.
