# K54. A flood of connections delays new ones (open in part)

- **Found by:** the project's own tests.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#many-addresses-flood-a-listener).
- **Cause:** the kernel's backlog fills before any certificate is shown. etcd had one backlog for all addresses.
- **Fix:** each of etcd's ports has 16 backlogs, chosen by the source's last bits, and accepts from them in turn (`etcd/backlogs.go`).
- **Test:** `one_address_cannot_fill_etcds_backlog_for_all`.
- **Cost:** 15 more descriptors for each port.
- **Rejected:** learning which addresses are busy, as relays do. An etcd that is outrun from the start learns nothing.

## What is left

A new client's SYN has the same bytes as that of a stranger who calls once from each of very many addresses, and so has its first flight. Any finite room for such callers can be filled, and whichever the server then drops may be the client.
So the bounds can be raised, but not removed. A relay's is 512 addresses, and raising it was not attempted: its program for the kernel takes two of at most 4,096 steps for each.
`backlog_isolates_thousands_of_flooding_addresses` and `strangers_close_no_first_handshake_with_etcd` are expected to fail.
