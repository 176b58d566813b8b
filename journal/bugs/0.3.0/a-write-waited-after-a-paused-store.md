# A new server took no write after its store's pause, once

**Found by** CI. In `a_new_server_takes_no_call_until_it_has_read_the_store_or_failed_to`, an API server starts beside a paused etcd. After that went on, no write was taken for 60 s. The test printed no reply, and etcd's log is not kept.

**Not reproduced, and the cause is unknown.** It may be the product's. These all passed, and no write was refused even once in the first two:

| runs | how |
|---|---|
| 600 | the test alone, 50 at a time on eight cores |
| 2,021 | 60 at a time in one process, in CI's profile, with 2 to 32 threads, and pauses that began up to 0.3 s later and lasted up to 1.5 s longer |
| over 55 | the whole test program, on 32 threads |

Reading the store's client, the follower and the write queues showed no wait without a deadline.

**Changed:** the test now prints each reply, so another failure will tell a refusal from a hang. Its limits are as they were.
