# FC8. A restore trusts records that 0.3.0 never wrote

- **Found by** an outside test of DC4's fix, 48115859.
- **Seen:** under API servers of 0.3.0, a flat network went to another project after the backup. That project's host was cut off, and it deleted its port and network. After the restore, the first project's VM reached the other's.
- **Cause:** a restored provider network opens unless a record says that a host may still have it for another project, and [older servers keep none](older-api-servers-withhold-no-address.md).
  Before that fix it opened later, once an API server was upgraded, and leaked then.
- **Open, and not attempted.** Without those records, a restore would have to wait for every host.
- **Test:** the case FC8, an expected failure.
