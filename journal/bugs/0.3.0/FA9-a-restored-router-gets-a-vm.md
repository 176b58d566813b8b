# FA9. A restored router gets a VM by ways that nothing checks

- **Found by** an outside test of [the fix for DH4](DH4-restored-floating-ip-gets-a-vm.md).
- **Seen:** a host without relays gave a restored router's public address to another project's VM. That router still got a VM, with 200 where 409 is promised: by a first binding behind a second router (a), by a new route (b), and by a running port's new fixed IP (c). All 30 datagrams for that address from the stale host's VM reached the other project. No real answer was shown to go astray.
- **Cause:** `check_first_binding` asks only about the routers on the port's own subnets, and an edit of routes or of fixed IPs does not ask.
- **Open, and not attempted.** It was found too shortly before the release.
- **Test:** the cases FA9a, FA9b and FA9c, which are expected to fail.
