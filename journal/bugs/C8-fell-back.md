# C8: a guest that fell back was translated again after a lost run folder

**How it showed.** A guest fell back to its old host, which then lost its run folder. After the rollback its new UDP flows got
other ports.

**Cause.** The host placed the new stay before the move, although it may belong to the rollback's generation. The model assumed
that only a reboot loses a freeze.

**Fix.** Such a stay may belong to the later generation, in the model too.

**Test.** `a_guest_that_fell_back_keeps_its_translation_if_its_host_loses_its_run_folder`.

**Cost.** None measured.
