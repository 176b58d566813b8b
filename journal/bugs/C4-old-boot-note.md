# C4: an old config disk made running guests look newly booted

**How it showed.** A host lost its run folder, with a config disk from before its last boot, after the gateways had rebooted. UDP
got a second translation.

**Cause.** The agent believed `last.boot` even of a device that carried its own mark.

**Fix.** A marked device that has carried frames is never unused.

**Test.** The scenario `run_folder_lost_with_old_disk`.

**Cost.** None.
