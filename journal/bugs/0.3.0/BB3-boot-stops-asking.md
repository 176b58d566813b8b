# BB3: a boot gave up asking for the last life's ports

**Found by** an outside test of the fixes for K8 and K37.

**How it showed.** An evacuated VM's host reached no gateway for 3 s. Later, 89 of its 200 sockets got an old public port.

**Cause.** It asked for only 2 s.

**Fix.** It asks until those flows would have expired.

**Test.** `a_boot_asks_for_the_last_lifes_ports_until_the_gateways_answer`.
