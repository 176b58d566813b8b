# D9: a forwarded UDP port stayed shut to its client

**How it showed.** After 191 s of silence the server spoke first. Its client's packets were then `tuple_taken`, 60 of 60.

**Cause.** The server's datagram left by source NAT, and so held the tuple that the forward needed. The same followed when a SYN
flood evicted a forwarded flow that had no answer yet.

**Fix.** UDP from a forwarded port leaves by that forward. If several public ports lead to it, it takes the first, and the
client's packet to another replaces that guess while it has no answer.

**Test.** `a_server_that_speaks_first_does_not_shut_its_client_out_of_a_forwarded_port`.

**Cost.** None. The outside sees such datagrams come from the forward's address.

**Broken again.** If the server had begun to call before its forward or floating IP was made, its flow through source NAT shut the client out just the same. If that flow has never had an answer, the client's
packet now cuts it, and it expires. To replace it at once would give a live flow a second translation. One that has had an answer stays (promise 3).
That costs such a socket up to 32 s of its datagrams to that client. Test: `nor_does_one_that_began_before_it_had_the_forward_or_a_floating_ip`.
