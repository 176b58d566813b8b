# K56. A gateway that lost only large frames stayed in use

- **Found by** a review of the project's own documents.
- **Seen:** handshakes passed, and transfers hung.
- **Cause:** all its probes were small.
- **Fix:** every fourth probe to the panel is as long as a full frame. Such a gateway then loses a quarter, and gives way to one that does not.
- **Test:** `a_gateway_that_loses_only_large_frames_draws_no_traffic`, and the case K56.
- **Cost:** about 30 kB a second each way for each gateway.
- **Rejected:** only large probes. A probe counts as lost once a later one is back, and an underlay that loses all large frames would hide every other fault.
- **Remains:** loss toward the border router, for which nothing was attempted.
