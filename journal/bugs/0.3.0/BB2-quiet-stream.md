# BB2: a quiet stream was not resumed by the gateway that had carried it

**Found by** an outside test of the fixes for K8 and K37.

**How it showed.** A flow had one exchange, and lay idle for 30 s. Its host lost its table while the second gateway was dead, and it got a second translation after the wait.

**Cause.** Only the second gateway had been told of the answer.

**Fix.** Both are, at the cost of one more message. A flow of the last life gets no copy: the simulator's seed 6000000002040 filed one under the new life, where it disputed its successor.

**Test.** `a_stream_that_has_been_quiet_since_its_first_answer_is_resumed_by_either_gateway`.

## BB2b and BB2c

The same test lost a table beside a dead gateway, for a socket with a later floating IP, and for a guest without a life's name. One report may not resume those, since the dead gateway may know of a later flow.
They waited 193 s, which is allowed, and then got a second translation, although the host had been told of the first.

**Fix.** Such a report goes into the table as *doubted*. It passes nothing, the guest's dropped datagrams keep it alive, and a call from the outside or a complete report replaces it. Once the table is whole it passes.
By then any rival has expired, and the rules allow any free port. So the model is unchanged.

**Tests.** `a_stream_that_has_waited_out_a_dead_gateway_goes_on_from_its_reported_port`, and the cases BB2b and BB2c.
