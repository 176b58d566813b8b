# K21: SCTP, DCCP and UDP-Lite were one connection for each pair of addresses

**Found by** a reading of the documents. An outside test played it as BE4.

**How it showed.** Once a VM had called a peer by SCTP, that peer reached all of its SCTP ports without a rule.

**Cause.** Only TCP's and UDP's ports were read.

**The first attempt,** in 9f8ac0c8, put the ports into the tuple, and let an older release's flow go on until it was idle. An outside test ran it beside 0.3.0, and 8682f29e undid it:

| case | what went wrong |
|---|---|
| BE1 | After a move or a rollback, 0.3.0 found no flow without ports, and dropped the answers. |
| BE2 | There the VM's next packet opened the flow as its own, which outlived the peer's rule. |
| BE3 | A host told a gateway a private port that the gateway did not read from the packet, or the reverse. Lost flows did not come back. |
| BE4 | Heartbeats kept an old flow without ports open for good. |

**Fix.** The ports are in the tuple, and each pair of addresses also has the flow that 0.3.0 expects (`conntrack/pairs.rs`). That is marked as cut, which 0.3.0 undoes at its next packet.
So an unmarked one is an older release's. It becomes the first connection that has a packet, with the same opener, and is then marked.
Hosts tell gateways no private port, as before. A gateway reads the ports itself, records both forms, and gives each asker its own.

**Not taken.** Reading ports only once the upgrade is final: BE1b rolls a host back in a cloud that never ran anything older. A mark in a fixed word of the flow: 0.3.0 would carry it along, and the way back would lose its connections.

**Tests.** `other_protocols.rs`, and the cases BE1 to BE4.

**Cost.** One more slot for each pair, on hosts and gateways, and a second look-up for a new flow.
Nothing says which connections an older release's flow stands for. So at the upgrade a peer can choose the first, as it could have chosen any a moment before. The others wait for their opener's next packet, which in SCTP is a heartbeat.

Beside a gateway of 0.3.0 that was also so after [each lost table](BE4b-pair-from-an-older-gateway.md).

GRE and ESP have no field that a call and its answer must share, so their pair of addresses is their connection.
