# U6. A host that missed a machine's announcement kept its guests on the old VM

- **Found by** a test of the first fixes.
- **Seen:** 200 of 200 datagrams went there.
- **Cause:** Linux confirms an entry by unicast, and only broadcast questions went to the wire.
- **Fix:** Each question for a virtual IP is broadcast there.
- **Test:** `provider::a_guest_that_confirms_its_entry_for_a_virtual_ip_asks_the_wire_too`.
- **Cost:** none that was measured.
