# DH4: a restored floating IP got a VM while a stale host gave it to another project (fixed in part)

- **Found by:** an outside test of DF8's fix.
- **Showed as:** 30 of 30 datagrams for it reached the other project's VM, after its forwarding was pointed at a running VM (DH4a), or a VM took its unbound port's address as a pair (DH4b).
- **Cause:** only a new forwarding asked whether a host still has that address, and a pair asks only about the private one.
- **Fix:** an edited forwarding asks too. The pair is open, and was not attempted.
- **Test:** `a_restored_floating_ip_gets_no_vm_while_a_host_delivers_it_to_another_project`, and the case DH4.
