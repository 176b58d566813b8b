# T20: with an old copy of the runtime folder, recorded packets were delivered again

**How it showed.** A gateway's `--runtime-dir` was copied, and put back at a restart in the same boot. 50 of 50 datagrams recorded since arrived twice.

**Cause.** The windows of [T3](T3-replay-after-reboot.md) outlast a restart, and only the boot id vouched for their file. The same held for the other guards.

**Fix.** The folder has an empty file, `seal`, with room reserved beyond its end. No copy has that, and writing over the file frees it. If it is gone, the agent starts without its guards,
as with an emptied folder. `sessions.table` is also emptied if it alone has been replaced. Challenging every peer at each restart would need no file, but would lose packets at each.

This cannot show a write into `sessions.table` itself that leaves the other files alone, or one into the mapped tables of a running agent. Both roll back its memory.

**Test.** `an_old_copy_of_the_runtime_folder_is_not_believed`.

**Broken again.** The folder itself could be moved aside, and moved back after the agent had run on another. Now `--dir` too notes which `sessions.table` was used last.
Moving both folders aside and back still goes unseen. The seal's time of change also caused [Y1](Y1-chown-loses-connections.md).

**Cost.** Four small files.
