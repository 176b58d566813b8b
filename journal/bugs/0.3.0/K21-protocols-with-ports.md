# K21: SCTP, DCCP and UDP-Lite were one connection for each pair of addresses (open)

**Found by** a reading of the documents.

**How it showed.** Once a VM had called a peer by SCTP, that peer reached all of its SCTP ports without a rule.

**Cause.** Only TCP's and UDP's ports were read.

**The attempt,** in 9f8ac0c8. These three have theirs in the tuple. NAT never rewrites them. A flow that an older release has stored without ports goes on until it is idle, since nothing says which associations it stands for.

**Test.** `a_call_admits_only_the_answers_between_its_own_ports`.

**Cost.** After a move to a host of an older release, answers are dropped until the opener next sends.

GRE and ESP have no field that a call and its answer must share, so their pair of addresses is their connection.

**Undone.** An outside test ran it beside 0.3.0. After a move or a rollback there, associations stopped, or outlived their rule. Gateways' records mixed tuples with and without ports, so lost flows did not come back.
And heartbeats kept an old flow without ports open for good. A fix must read ports only once the upgrade is final, and must convert the old flows. The test is expected to fail.
