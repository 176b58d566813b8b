# CA12: a member's stream left by another address

- **Found by** an outside test of load balancers, in a random storm.
- **Seen:** Under `ovn`, a UDP member streamed to its clients, and its host lost its flows. The stream then came from the member's own address, or the router's. That new flow held the tuple, so the clients were shut out for as long as the member sent.
- **Cause:** Without its balanced flow, such a reply has the bytes of a call.
- **Fix:** While balanced flows may be missing, a member's UDP socket opens no flow. The client's next datagram brings the right one back.
- **Cost:** For up to 192 s after such a loss, that socket cannot speak first to a direct peer either, if that may be a client.
- **Test:** `a_stream_whose_flow_is_lost_leaves_by_no_other_address_and_goes_on_once_its_client_speaks`, and the case CA12.
