# V8. A pair, a router or a floating IP got an address that a host still gave to another project

- **Found by:** an outside test of restores, which saw that only ports got 409. The cases then showed the leaks.
- **How it showed:** a host that heard no relay gave red's VM 30 of 30 datagrams for blue's new virtual IP, for blue's router, and for a floating IP that the backup had as unused.
  The pair took no restore: a deleted port was enough.
- **Cause:** [K11](K11-address-on-a-stale-host.md) and [V3](V3-restore-erases-sharing.md) checked fixed IPs and MACs. The wait after a lost store was a line in the making of a floating IP, which routers went round.
- **Fix:** that wait is in the writer's claims, which every public address passes. `ports/reserved.rs` checks a new pair, and a floating IP's first association or forwarding.
- **Also:** a quarantine hid the host from [BA8](BA8-restored-port-is-bound.md)'s check, so for 20 minutes after a restore that passed a public address. The host now comes first.
- **Test:** `a_new_pair_waits_for_the_host_that_has_its_address_for_another_project`, the two after it, and the cases V8a to V8d.
- **Cost:** after a lost store, one dead host also stops new pairs on older networks, routers' new addresses, and the association of unused floating IPs, until it is retired.

A first version of the router's case held, because the caller's own datagram never reached the stale host's VM. That VM's datagrams to the caller's public port leak all the same.

Routes, members and host routes need no check: a stale host lacks them, and sends nothing by them. [An announcement](V9-announced-address-at-a-stale-host.md) is still open.
