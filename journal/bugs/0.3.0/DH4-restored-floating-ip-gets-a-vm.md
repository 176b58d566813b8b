# DH4. A restored floating IP got a VM while a stale host gave it to another project

- **Found by** an outside test of DF8's fix.
- **Seen:** 30 of 30 datagrams for it reached the other project's VM, after its forwarding was pointed at a running VM (DH4a), or a VM took its unbound port's address as a pair (DH4b).
- **Cause:** only a new forwarding asked whether a host still has that address, and a pair asked only about the private one.
- **Fix:** `ports/restored.rs` has each request that puts a restored address into use. An edited forwarding asks. So does a port that gains leave to announce the floating IP's private address, by any pair or by losing port security, or that has such leave at its first binding.
- **The same mistake elsewhere:** a first binding did not ask about the port's pairs, its public IPv6 address or its routers' public addresses. A router's new interface asked nothing.
- **Test:** `a_restored_floating_ip_gets_no_vm_while_a_host_delivers_it_to_another_project`, the three after it, and the cases DH4a and DH4b.
- **Cost:** those requests wait for that host. Until then, a port that gains such leave looks at each port of its network.
- **Wrong guess:** that the further checks could always run. They took the largest ordinary bulk request over its limit of work, so they run only while a restore has left releases.

What the backup has as bound needs no request, and [stays open](BA8-restored-port-is-bound.md#a-port-that-the-backup-has-as-bound-open).
