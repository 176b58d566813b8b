# C2. Terraform's plan is never empty once a router has grown

- **Found by:** an outside test with real clients.
- **How it showed:** A router with one `external_fixed_ip` took a second address, and each plan wanted it gone.
- **Cause:** Addresses that the router took were shown in the list that clients write.
- **Fix:** If a client has chosen the first, they are in `further_fixed_ips`, in the same object. Other routers show them as before, for programs that read that list.
- **Test:** `a_router_lists_just_the_address_that_was_chosen_for_it_and_its_others_apart`.
- **Cost:** An optional stored field. A program that chooses a router's address and then lists them all must read both lists.
