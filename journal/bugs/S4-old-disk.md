# S4: one old disk of three lost writes

**How it showed.** C is down and B's disk is backed up. A is cut off, C returns, and B and C save writes. C stops, and B reboots on the backup.
A and B went on without C, and the writes were gone.

**Cause.** Each member noted on its disk which members were unreachable, and a rebooted majority whose notes agreed started without those.
A note is rolled back with its disk.

**Fix.** The notes are gone. Without a majority, an unverified member waits for every report, and `/healthz` gives the command that ends the wait.

A first fix tied the notes more tightly to their files. It caught `rsync`, not a block snapshot, and had two bugs of its own (X2, X3).

**No fix is possible** that keeps row 56. No note can be a proof. These two histories leave A and B with the same disks and the same memories, since A cannot tell being cut off from B being down:

1. C dies. B reboots.
2. C dies. A is cut off, and B's disk is snapshotted. C returns, saves writes with B, and dies. B reboots on the snapshot, and A returns.

Only keeping C from voting with B would tell them apart, and then two members of three that are up could not write. If A reboots too, as in row 56, it knows still less. Also weighed:

- The API servers' notes. They are written after the answer, and no member knows whether it has heard every server.
- A member that is shut down in order could hand its guard to a running peer, for one use. That helps neither after a power failure nor when both reboot,
  and each other way to start would have to revoke it. One of five can start while that peer is cut off, and so cannot; nor can a forced start. A rollback to the shutdown would then be vouched for. It was not built.
- A counter in a TPM is a real proof, which a virtual machine's snapshot takes back too.

**Test.** `a_snapshot_from_before_the_dead_member_came_back_does_not_start`, and `a_reboot_beside_a_dead_member_waits_for_it_or_for_an_operator_and_loses_nothing`.
Two tests and the scenarios `dead_member` and `two_dead_members` demanded the unsafe start. They now demand the wait, the advice and no loss.

**Cost.** Availability. With one member of three dead, or two of five, another's reboot stops writes until a dead one returns or an operator acts.
So does a power failure from which one member does not return. The second half of promise 56 in `tests/contract/PROMISES.md` is given up for promises 1 and 18.
