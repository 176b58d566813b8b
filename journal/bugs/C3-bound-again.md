# C3: binding a running guest's port again gave it a second translation

**How it showed.** A move was activated, that binding deleted, and the old host activated. The guest never left, but its UDP
sockets got new public ports.

**Cause.** Unbinding assumed that the VM was gone. It cleared the port's history and ranges, so the next stay counted as the VM's
first.

**Fix.** Unbinding keeps the history, so only a boot shows that a guest has no connections. The ranges stay until the port
is deleted, or is given another `device_id` while unbound, as when Nova detaches it. At first they went with the last binding, which ended the guest's TCP. The host keeps an unbound port's flows for 10 minutes. The first attempt still released the ranges when a subnet was
settled; the simulator found that.

**Test.** `a_port_that_is_bound_again_keeps_its_history_and_its_ranges`, the scenario `bound_again_while_running` (which fails on 0.1.0), and the
`adrift` seeds. For a port with no binding at all, `an_unbound_port_keeps_its_ranges_until_it_leaves_its_vm_or_its_router` and the scenario
`unbound_while_running` failed before. The simulator no longer excuses it.

**Cost.** An unbound port keeps its ranges, and any further addresses that they lie on. A port that is used again must prove its guest's boot, which
takes a second unless its earlier hosts or the gateways answer. An API server of 0.1.0 still takes the ranges. But it overlooks those of a port that is already unbound when it
clears the router's gateway. The address's next tenant then lost the packets for those ports.

**That too is fixed.** A gateway sets an unbound port's range aside once another tenant, another router or a floating IP has its address. Ignoring all such ranges was rejected, since they would not rest after a restart and a restore.
Test: `a_range_that_the_first_release_leaves_on_an_unbound_port_hides_no_other_tenants_address`, which failed before. It costs a gateway one more entry for each unbound port's range.
That overlooked a floating IP of the same tenant that has only port forwards. Test: `nor_a_port_that_its_own_tenant_forwards`.
