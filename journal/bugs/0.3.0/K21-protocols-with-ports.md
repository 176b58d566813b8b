# K21: SCTP, DCCP and UDP-Lite were one connection for each pair of addresses

**Found by** a reading of the documents.

**How it showed.** Once a VM had called a peer by SCTP, that peer reached all of its SCTP ports without a rule.

**Cause.** Only TCP's and UDP's ports were read.

**Fix.** These three have theirs in the tuple. NAT never rewrites them. A flow that an older release has stored without ports goes on until it is idle, since nothing says which associations it stands for.

**Test.** `a_call_admits_only_the_answers_between_its_own_ports`.

**Cost.** After a move to a host of an older release, answers are dropped until the opener next sends.

GRE and ESP have no field that a call and its answer must share, so their pair of addresses is their connection.
