# S9: `status` blamed the store for an API server that was cut off

**Found by** an outside test of the operator's tools.

**How it showed.** It said that the store had no majority, and named six sound machines. Any problem at the first server also hid the others'.

**Cause.** It showed the first server that answered.

**Fix.** It shows the one that reaches the most, and always names those that reach less.

**Test.** `status_and_wait_go_by_the_servers_that_reach_every_relay`, and the case S9.
