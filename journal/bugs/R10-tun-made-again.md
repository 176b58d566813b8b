# R10: a gateway whose TUN was deleted neither returned nor ended

**How it showed.** It stayed out of service until an operator restarted it.

**Cause.** It kept running with the dead device's file.

**Fix.** It exits with an error. Its unit then makes the device and its routes, and starts it again.

**Test.** `a_gateway_whose_tun_is_deleted_ends_so_that_its_unit_mends_it`.

**Cost.** None.
