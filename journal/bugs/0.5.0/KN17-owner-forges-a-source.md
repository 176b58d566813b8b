# A VM of a network's owner passed a guest's rule with a forged source

- **Found by** a review of the known bugs, which saw that the argument needed a middlebox, and its test had none.
- **Seen:** the owner's VM had no port security, and sent from an address beyond the subnet. A guest project's rule for that prefix admitted it.
- **Cause:** a VM that routes for others must send such packets, and any VM that could was taken for one.
- **Fix:** the guest's host believes such a source only from a next hop: the subnet's gateway, or that of a host route or of a router's route (`pipeline/strangers.rs`). From any other VM of the owner, the call gets in only where the rules admit anybody, so forging gains nothing.
- **Rejected:** dropping all such packets at the sender. A guest may have its own route by way of the owner's VM, which no host knows, and that would have lost its answers too.
- **Test:** `a_guests_rule_for_a_prefix_admits_no_vm_of_the_owner_that_no_route_leads_to`.
- **Cost:** an appliance that only a guest's own routes name no longer passes that guest's rules for a prefix. The owner must add a host route.
- **What remains:** the owner's members can add that route, and a next hop can send from any address, as any router can.
