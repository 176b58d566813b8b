# BB2: a quiet stream was not resumed by the gateway that had carried it

**Found by** an outside test of the fixes for K8 and K37.

**How it showed.** A flow had one exchange, and lay idle for 30 s. Its host lost its table while the second gateway was dead, and it got a second translation after the wait.

**Cause.** Only the second gateway had been told of the answer.

**Fix.** Both are, at the cost of one more message. A flow of the last life gets no copy: the simulator's seed 6000000002040 filed one under the new life, where it disputed its successor.
A socket with a later floating IP, and a guest without a life's name, [stay open](K37-stream-beside-a-dead-gateway.md).

**Test.** `a_stream_that_has_been_quiet_since_its_first_answer_is_resumed_by_either_gateway`.
