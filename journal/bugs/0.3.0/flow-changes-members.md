# Balanced UDP flows changed members in the last sweep

**Found by** the simulator, at a0f4608b. Its five seeds have four causes, of which two were in the check.

## A member that is made again, after its client's move

Seeds 7000024000208 and 7000024004374.

**How it showed.** A member was deleted, and its flow went to a second one at once. It was made again, with the old flow still in its table, and the client moved. The first member's guest then sent a datagram, and took the flow back.

**Cause.** Notes do not move with a client. Its flow stands for one, which is dated 2 s early. A holder ignores the notes from before its own last claim, and this one seemed to be.
That date is sound while no member can win within another's lease. But nobody waits for a deleted member.

**Fix.** A holder that may have been away ignores only the notes that are a further 2 s older.

**Test.** `a_member_that_is_made_again_takes_no_flow_back_just_after_its_client_has_moved`.

## A member that a restore brings back

Seed 7000024003706.

**How it showed.** A member was deleted, and its flow went to a second one. A lost store brought the first back, and the second's host lost its table. The flow returned to the first.

**Cause.** Only a holder that has never been away may pass over a member that is unsure. A lost store restores the member with its old `serves_since`, so its host believed that it had served throughout.

**Fix.** After a restore, each member may have been away, until a flow's next packet has passed.

**Weighed.** A host that has seen the deletion could remember it, and give the flow up. That needs a record of deleted members, and does nothing for a host that has missed the deletion.

**Cost.** Neither member can show that the flow is its own, so that one is dropped until it has expired, for up to 192 s. After any restore, an idle flow needs whole witnesses or every member's answer, as a new one does.

**Tests.** `a_member_that_a_restore_brings_back_takes_no_flow_from_one_that_has_lost_its_table`. `a_restore_alone_takes_no_flow_from_its_member` is its control.

## Two mistakes of the check

- **7000024004564.** The fleet was split, and both members had moved from a host that had heard of neither move. That host wrote a datagram to the device which its guest had left, so no second member got it.
  Had that guest still run there, the first member's claim would have needed that host's answer. The check already excused a reply on such a device, and now excuses this too.
- **7000024005901.** A member's port was deleted with its VM, and its flow went to another. A host and a gateway that both lacked the deletion then passed a datagram to the old port.
  A deletion holds once either end has it. The check knew that for a member, and now knows it for a member's port.

A further sweep of the kind `balancers` showed two more:

- **7000024006465.** Only the first datagram went to a device that its guest had left, so again no two members got one. But a script of that history showed [a real bug](fall-back-and-move-forget-a-doubt.md).
- **7000024008135.** The member's host lost power, which ended its guest's socket and its table. The check excuses that, but knew of a lost table only for a connection's first member.

`balanced_datagrams_keep_their_member_through_several_faults` has all seven seeds.
