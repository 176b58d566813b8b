# K50. After a live migration under QEMU 7.2, a trunk's tagged frames are dropped

- **Found by** a review of the project's own documents.
- **Cause:** QEMU empties the NIC's VLAN filter when it loads the guest ([trunks](../../trunks.md)). The host has delivered the frame by then.
- **Fix:** none, and nothing was built. Only the guest's driver fills that filter, and a frame without its tag would be the parent's.
- **Remains:** a NIC without that filter (`ctrl_vlan=off`) should be immune, but must be made so at boot, which libvirt's hook cannot do.
