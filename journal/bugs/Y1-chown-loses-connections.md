# Y1: a restart after `chown -R` lost every connection

**How it showed.** The runtime folder was given its owner or its mode again between two starts, as the start of a container often does. The agent then threw away its guards, and with them its flows.

**Cause.** The fix of [T20](T20-runtime-folder-from-a-copy.md) knew a copy by the seal's time of change, which `chown`, `chmod` and `chcon` set too.

**Fix.** The seal is known by room that is reserved beyond its end. The time of change serves only on a file system that cannot reserve any. tmpfs can.

**Test.** `an_old_copy_of_the_runtime_folder_is_not_believed`.

**Cost.** 16 KiB.
