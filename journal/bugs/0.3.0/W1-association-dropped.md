# W1. A floating IP's association gets 200, and never happens (also A16 and X19)

- **Found by:** an outside test of writes, and one of the API.
- **How it showed:** It raced with the loss of the port's address, the router's interface or its gateway on a shared network. Both got 200.
- **Cause:** The lender read the holder without a guard, and the refresh decided a second time.
- **Fix:** The association and any write that closes a way guard each other (`Shared::Ways`). The latter also checks associations that have no copy yet. The keys of groups would have served, but an owner who edits groups would then delay its guests.
- **Test:** `an_association_and_the_loss_of_its_address_interface_or_gateway_never_both_succeed`.
- **Cost:** One more key in each of those writes, and one read of the store before a lender's floating IP is edited. A server of 0.3.0 knows neither key, so the race lasts until the last is upgraded.
