# An address that is contested after a restore was checked in seven places

- **The problem.** Seven requests each asked whether a host still delivers a restored address to another project. Six bugs were each a request that did not ask, and [three more were open](../0.3.0/FA9-a-restored-router-gets-a-vm.md): a VM behind a second router, a new route, and a running port's new address.
- **Fix:** `neutron/invariants/contested.rs` looks at what a write has changed, whatever request made it. `ports/restored.rs` and its seven calls are gone. It runs only while a restore has left something erased.
- **Routers.** A port counts as behind a router if any chain of routers joins their networks, whatever the routes say. Following the routes would be exact, but each route is then one more way round the check.
- **Rejected:** letting a project that holds a contested address only delete and move. One contested port on the public network would stop every project's ports there, since they share its owner's tenant. After a lost store it would stop every project altogether.
- **Tests:** `a_restored_router_gets_no_vm_by_a_second_router_a_route_or_a_new_address`, the earlier ones in that file unchanged, and the cases FA9a to FA9c.

## An inactive binding skipped the checks of its host

To name or activate an inactive binding [asked nothing](../0.3.0/EB7-leftover-binding-went-round-the-restores-check.md) about that host's hook or physical networks. The same pass now checks every host that is new to a port.
It leaves out two writes whose guest is known to run there: the binding of a host that has been enrolled again, and Nova's undoing of a move that it has never completed. The host's own report cannot serve for that, since a host lists only the ports that are placed on it.

Test: `an_inactive_binding_brings_no_guest_to_a_host_that_has_lost_its_physical_network`.
