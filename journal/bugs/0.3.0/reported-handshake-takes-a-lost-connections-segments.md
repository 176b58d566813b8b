# A reported handshake took a lost connection's segments

**Found by** the simulator's seed 2000020000928, at 40f59d4d. It came with [K13's fix](K13-repeated-syn.md).

**How it showed.** After its host's power cut, a VM got a segment of one connection at the port of another, which had closed before.

**Cause.** One gateway had carried the closed connection's SYN, and another the rest, so the first still reported a handshake. Its public port had gone to the next connection since.
A flow from such a report has no sequence numbers, and let in a SYN, a reset or a bare ACK as any handshake does.

**Fix.** It lets in only what acknowledges its SYN, and so nothing until the VM has repeated that.

**Test.** `a_reported_handshake_lets_nothing_in_until_its_vm_repeats_the_syn`.
