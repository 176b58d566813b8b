# O4: a short outage made a later, healthy move cut the VM off

**How it showed.** The store was down when a live migration ended, so Nova never activated the binding. The VM worked, until its next move made it dark. `status` was clean.

**Cause.** The store went on naming the old host. The next move called the first one off, and a move back found the old host frozen.

**Fix.** The new host reports that the guest runs there. If the old one has no VM on its device, an API server records the move after 15 s, or at once when another is prepared.
That binding is *unclaimed*: Nova may still activate it, or delete it, which goes back to the old host. A move back is [O3's case](O3-destination-crashes.md). `status` and an alert name moves that stay prepared.

**Test.** `a_move_that_nova_never_activates_is_recorded_and_nova_may_still_end_it_either_way`, the three tests after it, and `test_unfinished_migrations.py` with real Nova.

**Cost.** One optional field in a stored binding. A migration that waits over three minutes in Nova's queue is named as stuck too.

**Broken again.** Deleting the old binding before the move was recorded unbound the port, and cut off the running guest. It now records the move.
Test: `deleting_the_old_binding_of_a_move_that_has_happened_records_it`. See also [A20](A20-unclaimed-binding.md).
