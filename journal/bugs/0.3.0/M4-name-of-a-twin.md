# M4 to M6. An address had its twin's name

- **Found by** an outside test of guests' services and clients.
- **Seen:** M4: a VIP's PTR record named a port with the same address on an isolated network. M5: a free address of the project's public IPv6 subnet was left to the forwarder.
- **Cause:** Only a bound port told on which network an address is, and only private ranges counted as the project's.
- **Fix:** The asker's subnets and routers tell that too, and routed prefixes count.
- **Test:** two in `names`, and the cases M4 and M5. Only the cases were seen to fail without the fix.
- **Tried first:** the index of all subnets. It is rebuilt after a change, so the test of costs found that a lookup grew with its tenant.
- **M6** breaks no promise: Ansible remakes a rule for ports 1 to 65535 at each run, because it expects Neutron's null. Terraform expects the opposite. `docs/api.md` says what to write.
