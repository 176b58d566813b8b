# N25: a late segment whose numbers fit reaches a port's next VM (open)

**How it showed.** What [the filter](late-segment.md) leaves.

**Cause.** A server may send on a connection for longer than any port can rest.

**Fix.** None can be whole: a segment whose numbers both fit is one of the new connection. Demanding both always would make it
rarer, but drop real segments after a loss on a fast path.

**Test.** Expected to fail: `a_late_segment_whose_numbers_fit_does_not_reach_the_ports_next_vm`.

**Cost.** None.
