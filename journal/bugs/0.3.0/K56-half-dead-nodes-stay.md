# K56. Some half-dead nodes stayed in use

- **Found by:** [an earlier look](../../half-dead.md#looked-at-and-left).
- **How it showed:** through a gateway that lost only large frames, handshakes passed and transfers hung. A host's proxy sent every request for metadata to one slow API server.
- **Cause:** all of a gateway's probes were small. A proxy preferred whichever server had answered last, however late.
- **Fix:** every fourth probe to the panel is as long as a full frame. Such a gateway then loses a quarter, and gives way to one that does not. After an answer that took 0.3 s, a proxy prefers a server that [may be quicker](CE2-slow-nova-beside-a-dead-server.md).
- **Test:** `a_gateway_that_loses_only_large_frames_draws_no_traffic`, `a_server_that_has_answered_slowly_is_left`, and the case K56.
- **Cost:** about 30 kB a second each way for each gateway, by calculation. If the whole underlay loses full frames, all gateways lose a quarter, and one that loses more is no longer told apart. While Nova is slow, a proxy connects to every API server.
- **Rejected:** only large probes. A probe counts as lost once a later one is back, so their loss would look like dead hosts. A new variant of the probe's message (43a9ee17): that type is closed.

An API server's `/healthz` still does not say that it is slow. If all are overloaded, that would take all out of their load balancer.

## Loss toward the border router (open)

The probes stay in the underlay, and the border router answers ARP. A gateway would have to send probes to a public address by way of that router, and no address is sure to lead back to it. Without such help, a gateway that loses one-way datagrams looks like servers that do not answer them.

**Failed attempt** (d7ec86b9). It compared the bytes written to the TUN device with those that left by the uplink, and withdrew for 30 s if under half had.

- The case K56b stayed broken. Its gateway has one device for the uplink and the underlay, whose own traffic probably hid the loss.
- With UDP port 25 filtered on both gateways, one VM that sent there took a sound gateway out of service.
- It could not see a loss beyond the device.

The case K56b is expected to fail.
