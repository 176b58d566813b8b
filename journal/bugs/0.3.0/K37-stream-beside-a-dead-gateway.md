# K37: a lost table beside a dead gateway stopped open UDP, and then gave it a second translation

**Found by** the promise checker, once it measured a flow's silence by what its guest sent.

**How it showed.** In `lost_with_gateway_dead` a stream was dropped for 193 s, and then left from another public port.

**Cause.** Only the gateway that carried a flow had a record of it, and no report counted until all had come.

**Fix.** A host has a second gateway record each stream, at its first answer and whenever its timer restarts. One report resumes a flow that is younger than its idle time: no host can have let that expire and chosen again.
The model has this as the clause `young`, and now also has a flow that the outside opens. Its first search gave a second port to a guest that fell back after 3 minutes to a host that was never frozen,
through a gateway that had heard neither a query nor the store. The plain wait gives the same second port there. The model now assumes that a gateway has a term within one wait.
Its second search refuted the same rule for flows that the outside opens: a call reaches a copy from which the guest then falls back. So those still wait for all gateways, or for their caller.
The third did so for a flow through source NAT whose socket has since got a public end, and has been called there. That waits too.

**Test.** `a_stream_keeps_its_translation_whichever_gateway_fails_with_its_host`. Three tests that demanded the stream's silence now demand that no *new* flow opens, or lose the record too.

**Cost.** One message for each stream every 11 s, at most 8,192 in half a second from one host. Gateways hold each stream twice.

**What remains, and why.**

- *New flows still wait for 193 s.* In one history the guest opened a flow while its host reached only the gateway that is now dead. In another it opens that socket now. The datagram and every living node's memory are the same.
  To exclude the first, no flow could open without two gateways' answers. Then one dead gateway of two would stop all new UDP for as long as it is dead.
- *A flow that has passed nothing for its idle time is over,* and its socket's next datagram opens another. A host that is down for 200 s and loses its state cannot know that its guest kept sending, and the records have expired.
  A host that does see the drops could shut that socket out for as long as it sends. That was not built: a socket that is opened during the wait looks the same, so a VPN or a time server on a fixed port would never work again, against rows 17 and 78.
  Expected to fail: `a_stream_that_every_node_has_lost_gets_no_second_translation`.
- A flow that was never answered, or that uses a forwarded port, has no copy. A guest whose boot was never reported resumes nothing early, since it is told of other lives' flows too.
  Beside a dead gateway all these, and a socket that has since got a public end, still wait. Those that a living gateway reports then [keep their ports](BB2-quiet-stream.md#bb2b-and-bb2c).
