# X17: a slow first answer left from another forwarded port

**Found by** an outside test of the reviews' leads.

**How it showed.** A client called one of two forwarded ports, and 20,000 others called before the server answered. The answer came from the other port.

**Cause.** The quota of unanswered flows had replaced the client's, and the answer was taken for a new flow.

**Fix.** For 30 s after a port was near that quota, a socket with several public ends opens no flow. That time follows from the flows themselves, so it outlasts a restart or a move, unless a quarter of them have been answered or have gone by then.

**Test.** `a_late_answer_to_a_caller_whose_flow_was_evicted_leaves_by_no_other_port`.

**Cost.** During such a flood, that socket cannot speak first.

**Not taken.** Never replacing such flows would let a flood lock honest callers out.
