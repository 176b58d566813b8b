# F3: a device could get no filter

**How it showed.** With `--tap-namespaces`, a device that appeared during a search never got the filter that keeps its
VM from the host's kernel.

**Cause.** The folder may list the agent's own namespace, and a device found there was taken for a foreign one.

**Fix.** The search skips its own namespace, by the inode. It also [left the packet thread](R6-devices-stop-packets.md).

**Test.** `a_device_that_appears_during_a_search_gets_its_filter`, which holds the search at FIFOs.

**Cost.** None.
