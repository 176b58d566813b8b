# K39: a prepared move whose old host is silent cuts the guest off (partly open)

**Found by** a reading of the documents.

**How it showed.** A guest completed its migration as its old host died. Nova activates a binding from the old host, so it never did, and the guest was still cut off after 45 s.

**Cause.** Until the activation, the old host is the arbiter. API servers end a move that Nova leaves open, but the new host reported its guest only once the old one had answered.

**Fix.** It reports the guest at its first frame. An API server that hears of no process on the old host activates the binding 15 s later, as for any forgotten move.

**Tests.** `a_new_host_reports_its_guest_although_the_old_one_is_silent`, and the case K39.

**What remains, and why.** The wait until then. In one history the old host is dead. In another it is cut off from the new one alone, has called the migration off, and serves the guest, while the new copy has sent its RARP and is about to be ended.
The new host has the same bytes in both. If it served, peers and gateways would follow its generation, and leave the real guest. The old host was never frozen, so it would not notice, and both would give out NAT ports: the model's clause `active-only` shows that.
Only a third party that hears both can decide, and that is the store. `a_guest_whose_old_host_dies_in_a_prepared_move_is_served_before_the_activation` is expected to fail.
