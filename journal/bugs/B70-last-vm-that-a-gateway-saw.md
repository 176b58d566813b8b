# B70: a gateway that was behind took the last VM that it had seen on some ports for their last

**How it showed.** In an attack on [N70](N70-ports-that-a-lagging-gateway-still-serves.md) and [N71](N71-rest-that-ended-elsewhere.md). A VM gave up its NAT range, and one gateway then fell behind. The ports rested, and the other
gateway carried them for a second VM. A restore gave them back to the first, and the gateway that was behind at once sent it the second's replies.

**Cause.** Its note had the first VM on those ports, so it asked nobody. That holds only while the VM has them, and for one rest more. A note could have an older use in three ways:
N70's longer memory, which made this a new bug, a release that was read from the log or came late, and a use that it had inherited from an earlier restore.

**Fix.** The note marks such uses. They still keep the ports from other VMs. But a gateway that may have missed something treats them for their own VM as ports that it has not seen, and [asks](N24-unseen-vm.md).

**Test.** `a_gateway_that_was_behind_does_not_take_the_last_vm_that_it_saw_for_the_last` failed in each of the three ways.

**Cost.** A VM that a restore brings back can wait as a new one does (N24, N40): for a round trip, for a dead gateway, or until 4 minutes after the gateways' restart. One more field in `restore.note`.
