# B180: a host doubted its own earlier table for good

**How it showed.** Simulator seeds 5000046092575 and 5000047001851. A port was bound to its host again while that still waited for an earlier host. Its TCP through NAT then passed only segments with its very next numbers.

**Cause.** The new stay took the host's own table before it met the guest, and so doubted those flows when it did. The walk then begins again and confirms them, but it did so only if another host had answered.

**Fix.** It also begins again if it has taken any table. The model always did.

**Test.** `a_guest_that_is_bound_again_during_a_walk_has_its_own_hosts_flows_confirmed` failed before.

**Cost.** The pull to the silent host begins anew, once.

**Attacked** by reading, and by the random runs of the model and the simulator. No wrong answer was found. The test fails without the fix.
