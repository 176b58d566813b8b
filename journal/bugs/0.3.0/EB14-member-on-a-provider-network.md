# EB14. A member on a provider network was accepted, and never worked

- **Found by** an outside test of the clients.
- **Seen:** 201 and `ONLINE`, and no connection.
- **Cause:** any named subnet with a gateway was taken. Where the packets are lost was not traced.
- **Fix:** it gets 501. One that is stored already stays as it is.
- **Test:** `no_member_can_be_on_a_provider_network`, and the case EB14.
