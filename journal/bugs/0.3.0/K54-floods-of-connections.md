# K54. A flood of connections delays new ones (open)

- **Found by:** the project's own tests.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#many-addresses-flood-a-listener).
- **Cause:** the kernel's backlog fills before any certificate is shown, and a new client's SYN is like a flood's. etcd has one backlog for all addresses.
- **Fix:** not attempted. At the store, the supervisor could accept in front of etcd, at the price of a hop in every write.
- **Test:** `backlog_isolates_thousands_of_flooding_addresses` and two more, which are expected to fail.
