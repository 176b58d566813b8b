# Re: a full disk, or being the only gateway, kept an agent dark after a reboot

**How it showed.** A host whose disk had filled had no config after a reboot without a relay. A lone gateway stayed out of service on an intact disk.

**Cause.** The host deleted a copy that it could not keep current. A gateway needed at least two disks.

**Fix.** No agent deletes its copy; [witnesses](Rb-old-host-disk.md) judge it. That alone would leave the host vetoed, so it also sets room aside for the copy and for a spare file, and swaps the two.
A gateway serves on the newest disk that answers, once [no witness](R2-old-gateway-disks.md) knows better.

**Test.** `a_host_holds_room_*`, `a_disk_that_fails_is_reported_*`, `witnesses::gateways_on_intact_disks_return_*`. The simulator now reboots lone and lagging gateways in the outage.

**Cost.** Four times the log plus 640 KiB of disk on a host that syncs. The spare holds the previous copy, with its keys, until the next checkpoint.
A stale copy that no witness contradicts is now used, where it used to be deleted.
