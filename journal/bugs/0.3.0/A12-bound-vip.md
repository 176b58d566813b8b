# A12. `/bindings` binds a VIP's port

- **Found by:** an outside test of the API.
- **How it showed:** It got 201, and the floating IP could then not be deleted.
- **Cause:** Only a port's PUT checked the VIP.
- **Fix:** The pass that ends every write ([A3](A3-vip-loses-its-subnet.md)) checks it.
- **Test:** `a_vips_port_gets_no_binding`.
- **Cost:** None.
