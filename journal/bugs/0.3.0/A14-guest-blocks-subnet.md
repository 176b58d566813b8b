# A14. A guest's port keeps the owner from adding a SLAAC subnet

- **Found by:** an outside test of the API.
- **How it showed:** With 32 addresses on that port, the owner got 400.
- **Cause:** Automatic addresses counted among the 32, and against the guest's `store_mib`.
- **Fix:** They have 32 of their own, and a new subnet is not refused for what it adds to ports.
- **Test:** `no_guest_keeps_the_owner_from_adding_an_automatic_subnet`.
- **Cost:** A port can have 64 addresses.
