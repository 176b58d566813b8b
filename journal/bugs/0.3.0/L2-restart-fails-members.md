# L2: every restart of an agent took its healthy members out

**Found by** an outside test of load balancers.

**How it showed.** After a clean restart, members were `ERROR` for `max_retries` × `delay`. With two hosts restarted 3 s apart, 60 of 188 new connections failed.

**Cause.** The first check decides alone, and began before the agent had the guest's device or the proxy.

**Fix.** A check that the host cannot send is tried again every 50 ms until its timeout. As a first check it does not decide alone.

**Test.** `a_check_that_a_restarted_agent_has_no_device_for_is_no_failure`.

**Cost.** A member whose VM is stopped turns `ERROR` after `max_retries_down` timeouts, at least two, and not after one. It gets no connection meanwhile.

**Not taken.** Counting such a check as no result at all would never show a stopped VM as failed.
