# C3: binding a running guest's port again gave it a second translation

**How it showed.** A move was activated, that binding deleted, and the old host activated. The guest never left, but its UDP
sockets got new public ports.

**Cause.** Unbinding assumed that the VM was gone. It cleared the port's history and ranges, so the next stay counted as the VM's
first.

**Fix.** Unbinding keeps the history, so only a boot shows that a guest has no connections. The ranges stay while any binding
remains, and the host keeps an unbound port's flows for 10 minutes. The first attempt still released the ranges when a subnet was
settled; the simulator found that.

**Test.** `a_port_that_is_bound_again_keeps_its_history_and_its_ranges`, the scenario `bound_again_while_running` (which fails on 0.1.0), and the
`adrift` seeds.

**Cost.** A port with only an inactive binding keeps its ranges. A port that is used again must prove its guest's boot, which
takes a second unless its earlier hosts or the gateways answer. A port with no binding at all still loses its ranges, and so its
connections.
