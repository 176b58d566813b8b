# N20: ports stopped resting while a gateway still lacked the restore

**How it showed.** A gateway was cut off during a restore, and went on serving the VM that had some ports since the backup. After
4 minutes the others gave that VM's replies to the backup's VM.

**Cause.** Each gateway counted the rest of ports from its own restore. Only whole addresses waited for all gateways.

**Fix.** Ports wait for them too, or for the API servers' word that the hold-down is over.

**Test.** `restores::so_do_the_ports_of_another_vm`.

**Cost.** While a gateway is dead and still enrolled, a range or floating IP that changed VMs since the backup stays dead.
