# A repeated SYN left from a second port if the store was quicker than the gateway

- **Found by** a review of the known bugs, which saw that the proof covered only a gateway that has lost its record.
- **Seen:** a host lost its state during a handshake. The term came before the gateway's report, and the guest's repeated SYN took a port of the fresh range.
- **Cause:** nothing waited for that report. It only usually won the race.
- **Fix:** for 30 s after a loss, a SYN that would take a source NAT port is held until the gateways have reported (`ports/recovery/handshakes.rs`). One that has answered none of the host's questions for 0.5 s is taken for dead, and no SYN waits for over 2 s.
- **Test:** `a_repeated_syn_keeps_its_public_port_although_the_store_answers_before_its_gateway`.
- **Cost:** a VM's first SYN after a loss waits for a round trip to the gateways. Beside a dead one, a host's first SYNs wait for up to 0.5 s.
- **What remains:** the gateway that carried the SYN has restarted, or is that silent. Waiting for it would stop all new TCP through NAT for 30 s beside any dead gateway.
