# Answers followed a floating IP beyond its first 2,048 calls

- **Found by** a review of the known bugs, which saw that the proof left this limit out.
- **Seen:** a VM had more than 2,048 UDP flows when its floating IP moved. Answers to the others reached the next VM.
- **Cause:** a gateway sent its peers one list, of as many flows as their sockets hold at once, and each kept no more for an address.
- **Fix:** a list that is full names where it ends, and the peer asks for the next as soon as it has all its pages. An address may keep as many as the table of a million still has free.
- **Test:** `a_floating_ips_next_vm_gets_no_answer_to_any_of_thousands_of_calls`.
- **Cost:** a round trip and 128 packets for each further 2,048 flows, between that gateway and each other. A peer of 0.5.0 asks only for the first list.
- **What remains:** a gateway records at most 32,768 such flows of one VM, and the rest of [the known issue](../0.3.0/K12-answers-follow-a-floating-ip.md#what-is-left).
