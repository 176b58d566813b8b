# EB10. A restored port got a VM while its public IPv6 address led to another project

- **Found by** an outside test of the clients.
- **Seen:** a stale host gave that address's datagrams to the VM that had had it since the backup, on another network.
- **Cause:** a first binding asked about each fixed IP on the port's own network alone.
- **Fix:** [DH4](DH4-restored-floating-ip-gets-a-vm.md)'s, which asks about a public one on every network.
- **Test:** the case EB10.
