# BB4: a returning gateway ended a stream that had been resumed

**Found by** an outside test of the fixes for K8 and K37.

**How it showed.** The stream was dropped for 49 s, and then got a second port.

**Cause.** That gateway still had the socket's earlier, unanswered flow. The dispute removed the live one.

**Fix.** A dispute spares a flow that one report is enough for, unless its rival is young too.

**Test.** `a_gateway_that_returns_with_an_expired_flow_does_not_end_its_sockets_stream`.
