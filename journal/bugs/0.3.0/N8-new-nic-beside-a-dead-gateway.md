# N8: a new NIC had no UDP for 193 s while a gateway was dead

**Found by** an outside test of NAT.

**How it showed.** A port that had just been made was attached to a running guest. With one gateway dead, its UDP to the outside began after 194 s.

**Cause.** A late NIC's start is unknown, so its table counted as lost, although the port had never had a flow.

**Fix.** Rule 8 covers any first run whose start is unknown. A frame before the run has its name does not end that, since a guest without a table opens no translation. The model has this step as `PlugFirstBareDevice`.

**Test.** `a_port_that_has_never_had_a_run_waits_for_no_dead_gateway`.

**Cost.** None. It saves a write to the store. A port that has had a guest before still waits.
