# BE4b: an SCTP peer chose its port after a lost table

**Found by** an outside test of [K21's fix](K21-protocols-with-ports.md), once and without a script. A reading of the recovery then gave the case.

**How it showed.** An upgraded host lost its table beside gateways of 0.3.0. A peer that its VM had called then reached port 22, with 40 of 40 packets, and no rule admitted it.

**Cause.** Such a gateway reports a flow without ports. The host took that as it takes an older release's table, for the first connection that has a packet.

**Fix.** If the VM had opened it, it is marked at once, and passes nothing. The VM's next packet opens its own flow again, with the same floating IP. One that the peer had opened stays as it was: its rule has no ports.

**Test.** The case BE4b.

**Cost.** After such a loss the peer is not heard until the VM sends, in SCTP at its next heartbeat.
The case BE3b demanded that it be heard at once, which no host can tell from BE4b. It is expected to fail. A first edit had its VM send one packet before, which an outside reader found to pass without any recovery.
