# DD6. Physical machines miss a virtual IP's move by a port's edit (open)

- **Found by** an outside test of [DA4's fix](DA4-stand-in-on-a-wire.md).
- **Seen:** the holder's port was deleted, or lost its pair. VMs reached the other guest at once, and a physical machine lost 20 of 20 datagrams 5 s later.
- **Cause:** a host announces only a claim that its guest has just made. Here the config moves the address, and only local guests are told.
- **Open,** and not attempted. A host would have to ask its guest first, or it could draw the address from a machine that has taken it. The cases DD6a to DD6c are expected to fail.
