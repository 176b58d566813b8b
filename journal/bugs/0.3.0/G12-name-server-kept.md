# G12. An IPv6 guest kept a removed name server for 18 hours

- **Found by** an outside test of guests' services.
- **Seen:** The old server still had 65,513 s to live.
- **Cause:** Only prefixes and routers were withdrawn.
- **Fix:** Name servers and domains are withdrawn in the same way as [prefixes](I10-prefix-never-withdrawn.md).
- **Test:** `advertisements::a_removed_name_server_is_withdrawn`.
- **Cost:** none that was measured.
