# C23: a guest that is adrift can get a second translation

**How it showed.** The `adrift` seeds 4000003024738 and 4000003028038 are `mistranslated`: a UDP flow leaves from a second public port.
So is the `mixed` seed 5000004000694, which has restores too, and was not traced.

**Cause.** Traced in part. In both, the flow's first datagram waits in a paused host, which later passes it on. Another host holds it, and translates it
within 3 ms of a restore. Over a second later the guest is on a new device of the first host, whose table lacks that flow.

**Fix.** Open. First try dropping frames that were passed on before a restore, and find why the first host does not ask the other or the gateways.

**Test.** `a_guest_that_runs_on_while_it_is_adrift_keeps_its_translation`, expected to fail.

**Cost.** None.
