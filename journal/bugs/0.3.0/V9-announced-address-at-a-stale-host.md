# V9. A guest announces an address that a stale host still gives to another project (open)

- **Found by:** a search for further sites of [V8](V8-uses-without-a-new-port.md).
- **How it shows:** red's port is deleted while its host hears no relay. Blue's guest, whose pair has the whole subnet, announces that address. The stale host gives red's VM 30 of 30 datagrams of its own VMs for it.
- **Proof:** sender and receiver are both on the stale host. If that is cut off, it has the same bytes as in an outage of the store, in which it must go on delivering. No request names the address, so none can be refused.
  Other hosts could refuse the claim, but that changes nothing on this one. It is the argument of [BA8](BA8-restored-port-is-bound.md#a-port-that-the-backup-has-as-bound-open).
- **Weighed:** refusing a new wide pair that contains a withheld address. One dead host would then stop `0.0.0.0/0` on the whole network, and older pairs would still leak.
- **Test:** the case V9, which is expected to fail.
