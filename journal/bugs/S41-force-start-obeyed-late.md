# S41: `force-start` was obeyed although the others had a majority

**How it showed.** A member that could not rejoin was told to start `--alone` while the others served. Nothing happened until they next lacked a majority; then it went on alone.
One whose etcd was still starting did so at once. Either way the others would give up their disks, and the writes that only they had.
The command [waits 30 s](F6-flaky-tests.md) for a slow supervisor, in which the others can come back.

**Cause.** The order was kept until the member started or had a leader. A disk that was proved current obeyed it without asking anyone.

**Fix.** A supervisor that finds a majority drops the order, and logs that. It always looks before it goes on alone. A command that gets no answer says that it may still be obeyed.
The command still exited with 0 when its order was dropped, or came just as the member began another kind of start. The supervisor now answers only once it has started etcd or dropped the order.

**Test.** `a_forced_start_that_meets_a_majority_is_not_obeyed_later`, `a_member_does_not_go_on_alone_beside_a_majority_that_serves`.

**Cost.** To prefer one disk to a majority that serves, stop that majority first. The command of 0.1.0 may give up before a newer supervisor answers, and its order is still obeyed.
