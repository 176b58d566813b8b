# B360: a gateway that was retired before it had reported counted as level

**How it showed.** In a unit test, in an attack on [B250](B250-erased-gateway-was-further-on.md). One of three gateways was dead at a restore, and was then retired, as the README advises.
The other two at once led an address that they had seen free to the backup's tenant. The third may just have led it to another (promise 2).

**Cause.** "All were no further on" counted only the gateways that were still enrolled.

**Fix.** It needs at least as many reports as there were other gateways before the restore.

**Test.** `an_address_that_was_free_rests_if_a_gateway_is_retired_before_it_has_reported` failed before.

**Cost.** Such an address rests until a hold-down after the retirement, as it did for an only survivor. If no gateway's config was current, free ports rest for 4 minutes after it. No format changes.

**Attacked.** In unit tests. A gateway that only the backup had left the same gap: see [B412](B412-only-the-backup-had-it.md). One that was retired before the backup holds up no address.
