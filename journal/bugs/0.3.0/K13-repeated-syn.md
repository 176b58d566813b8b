# K13: a repeated SYN whose flow was lost left from a second public port

**Found by** a reading of the simulator's excuses.

**How it showed.** A host lost its table between a SYN and its repeat. The server had two half-open connections.

**Cause.** Gateways recorded nothing of TCP.

**Fix.** A handshake's segments tell their gateway the private port. It records a SYN, and forgets it at the VM's next segment. A host that asks for a term asks the gateways at the same moment, and puts their handshakes into its table.
Such a flow gives way to a late table's until it has had a segment, or it would hide the established connection.

**Test.** `a_repeated_syn_whose_flow_was_lost_keeps_its_public_port`.

**Cost.** A gateway does one insertion and one removal in a B-tree for each TCP connection through source NAT.

**A failed attempt** held new SYNs for up to 200 ms until all gateways had answered. Five tests failed that demand new TCP after one write beside silent gateways, and a timeout decides nothing anyway.

**What remains, and why.** The gateway that carried the SYN may be dead or have restarted too. A repeat and a first SYN are then the same bytes to every living node, and row 78 demands that the first passes.
A report that is lost or slower than the store's write has the same effect. Expected to fail: `a_repeated_syn_keeps_its_public_port_although_its_gateway_has_lost_it_too`.

**The simulator keeps its excuse.** Without it, 36 of 600 seeds gave a repeated SYN another port. In those that were read, the gateway had restarted too, or its report came later than the term.
In one, the guest fell back after its other copy had ended the handshake.

**A second failed attempt,** in 2654c6c0, was for the late report. A gateway refused a SYN that it had on record from another public port, and told the host which. That left 25 of those 600 seeds.
It also lost the connection of a booted guest that sent its last life's SYN again: `a_table_that_may_belong_to_a_later_binding_does_not_displace_a_later_table`. A lost connection is worse than a half-open one that the guest never completes.

**Seed 5000023000125** is a move without the hook's report, to a host whose config is so old that it presumes a first run. The simulator does not excuse that one. The seed showed it in 0.4.0, and stopped when relays began to send in another order. `a_repeated_syn_gets_no_second_port_at_a_stale_host_that_presumes_a_first_run` scripts that description, and finds no second port in 0.6.0. The seed's own trace was not at hand, so the script may lack one of its steps.
