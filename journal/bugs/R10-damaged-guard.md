# R10: one flipped bit in config.guard left an agent without config

**How it showed.** The agent read `connected`, and waited for a revision that no relay would ever have.

**Cause.** The file had no checksum.

**Fix.** It has one. A damaged guard counts as none, so the start is like one after a reboot.

**Test.** `a_damaged_guard_counts_as_none_and_one_without_a_checksum_is_read`.

**Cost.** Four more bytes. The guard of 0.1.0 is still read. After a downgrade, 0.1.0 ignores the new one, and starts
from its disk's copy as after a reboot.
