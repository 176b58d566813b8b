# A42: a packet that a filter handed back was dropped while a range drained

**How it showed.** A VM's first SYN through a filter was dropped as spoofed, if it needed a range that was being emptied.

**Cause.** After the draining was called off, the packet went in again as the VM's own frame, but with the filter's MAC.

**Fix.** It goes in again where it came.

**Test.** `a_draining_range_serves_a_call_that_is_handed_back`. Its model, `a_draining_range_serves_the_first_connection_that_needs_it`, no longer drained anything, since that needs the store. Now it does.

**Cost.** None.

**Attacked.** TCP and UDP passed once each, wherever the filter was: `a_draining_range_serves_it_wherever_the_filter_is_and_only_once`.
