# EA3: a member of weight 0 got new connections from a stale chooser

**Found by** an outside test of the core.

**How it showed.** A client's host or a gateway heard no relay, and went on picking a drained member. That member's host had the edit, and took every connection.

**Cause.** Only choosers read the weight.

**Fix.** A member's host opens no flow at weight 0 for a chooser whose config is older than its own.

**Weighed.** To refuse every chooser would shut out a member whose own host has missed a new weight. A datagram still passes if the host may have lost its flow, or has it by way of another middlebox.
So for 192 s after a lost table, a stale chooser's new UDP flow can pass for one that the drained member has had. They are the same bytes, and to refuse both would cut the flows that draining is to keep.

**Cost.** The connections that a stale chooser gives that member fail until it has the edit, as for a deleted member. So does a first packet that is under way during the edit.

**Tests.** `a_drained_member_gets_no_new_connection_from_a_stale_chooser`, and the case EA3. Two controls are beside it in `stale_ends.rs`.
