# K50. After a live migration under QEMU 7.2, a trunk's tagged frames are dropped

- **Found by** a review of the project's own documents.
- **Cause:** QEMU empties the NIC's VLAN filter when it loads the guest ([trunks](../../trunks.md)). The host has delivered the frame by then.
- **No fix is possible** in a host. Its only way to the guest is the TAP, which is before that filter. Only the guest's driver fills the filter, and a frame without its tag would be the parent's.
- **Test:** the expected failure `a_subport_is_reached_after_a_live_migration_although_its_nic_is_not_promiscuous`. With QEMU 7.2.22, the subport answers until the NIC stops being promiscuous.
- **Remains:** a NIC without that filter (`ctrl_vlan=off`) should be immune, but must be made so at boot, which libvirt's hook cannot do.
