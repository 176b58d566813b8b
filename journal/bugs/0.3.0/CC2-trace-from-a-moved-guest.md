# CC2: a trace from a migrated guest said `not_here`

- **Found by** an outside test of the operator's tools.
- **Seen:** From a guest's resume until its binding's activation, a trace from it ended as a drop on its old host.
- **Cause:** Only a trace *to* a port followed its move.
- **Fix:** Both directions use `follow_move`.
- **Test:** `a_trace_follows_a_guest_whose_move_has_yet_to_be_activated`, and the case CC2.
