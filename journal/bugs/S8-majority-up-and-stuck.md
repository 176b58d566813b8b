# S8: a majority was up on good disks, and every write was refused

**How it showed.** In six ways. `hung`: the leader's disk hangs, its `/healthz` stays 200, and later another member reboots. `learner`: A reboots, and B dies before A is promoted.
`turn` and `full`: one of five dies or runs out of room while it is replaced, and no other can come back. `note` and `power`: after a power failure a member stays away.

**Cause.** A member was judged by its status, which needs no disk. A plain reboot gave up a good disk and its vote. The turn to be replaced was held for ever.

**Fix.** - `hung`: health is a linearizable read through the member, in `/healthz` and in `meshgate status`. An etcd that does no work while another member waits is ended.
- `learner`: a disk that looks original keeps its identity, once the others have committed an entry without it. That is safe even for an old disk:
  every earlier write is then on a majority that it is no part of, and a candidate that holds its forgotten vote lacks that entry.
  A learner that is stranded all the same, after an empty disk, gives the operator's command.
- `turn`: giving the turn up would leave three voters, and writes on two disks of five. So the next member moves its old identity to an address where
  nothing listens, which keeps the majority at three, and removes it once it votes.
- `full`: a member gives up its identity only if its disk takes writes and has room.
- `note` and `power` **wait on purpose,** and `/healthz` gives the command. The missing member may hold the only copy of a write: see [S4](S4-old-disk.md).

**Test.** `a_leader_that_hangs_does_not_hold_up_a_reboot`, `a_rebooted_member_keeps_its_vote_so_that_another_may_die_while_it_catches_up`,
`one_of_five_that_dies_while_it_is_replaced_keeps_no_other_out`.

**Cost.** Four small reads a second through each member. The file `learner` now also marks probation; 0.1.0 takes such a member for a learner, so downgrade only one that serves.
