# CF9. A former member's stream left by another address

- **Found by** an outside test of load balancers.
- **Seen:** Under `ovn`, a member that was set down went on sending. After 190 s its datagrams reached the clients from its own address or the router's. That flow then shut them out when it came back.
- **Cause:** Refused datagrams did not renew the cut flow, or the reservation that had taken its place.
- **Fix:** They do, for as long as that socket is a member's. Beyond that, it could never call that client directly.
- **Test:** `a_former_members_stream_never_leaves_by_another_address_and_shuts_no_client_out`, and the case CF9.
