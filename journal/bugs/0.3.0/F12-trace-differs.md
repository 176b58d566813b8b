# `meshgate trace` gives the wrong verdict

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** it said `Delivered` for a packet that a middlebox refused, and `nat_exhausted` for one that arrived.
- **Cause:** it chose the receiver's stage by itself, without the tunnel's marks. And it took the wait for a first NAT range for a drop.
- **Fix:** packets and traces both go through `View::receive`, and a query carries the mark. Without a range, a trace says so and ends.
- **Test:** `a_trace_from_the_outside_is_in_no_group_at_a_middlebox`, `a_trace_does_not_take_the_wait_for_a_first_range_for_a_drop`. The first passed before this change, because the outside's addresses had just been taken out of all groups.
- **Cost:** none.
