# B1d. After a lost store, one silent host stops new ports (open)

- **Found by:** a reading of the guide to restores.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#a-lost-store-waits-for-every-host).
- **Cause:** the fixes for a wiped store wait for every host.
- **Proof:** take any address of an older network, any public address, or any VLAN. In one history it went, after the backup, to another project's VM on the silent host, which still runs. In another that host has been off all along. The backup is the same in both, and the hosts that answer need not have had that tenant. To hand it out is a leak in the first, as the case B1b showed for VLANs. So it waits in both.
- **Not attempted:** an API server that has outlived the store could account for what it had seen. It cannot know that it had seen the last write.
- **Test:** the case B1d is expected to fail.
