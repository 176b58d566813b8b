# I22. A nested VM's live migration was not followed

- **Found by** an outside test of isolation.
- **Seen:** 100 of 100 datagrams went to the old port.
- **Cause:** Its RARP reached only hosts with ports without port security.
- **Fix:** All hosts are told, by the message that reports an address. Claims with that MAC move too.
- **Test:** `unsecured::every_host_follows_a_nested_vms_rarp`.
- **Cost:** none that was measured.
