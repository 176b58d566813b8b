# EB7. A leftover binding gave a restored port a VM while its address led to another project

- **Found by** an outside test of the clients.
- **Seen:** an unbound port with a restored floating IP was bound, and a stale host gave that address's datagrams to another project's VM. It took an inactive binding from a live migration, which was named again (EB7a) or activated (EB7b).
- **Cause:** [BA8](BA8-restored-port-is-bound.md)'s check was among those of a new host, and a host with a binding is not new.
- **Fix:** it is in the pass that ends every write, for any port that had no host and has one now.
- **Test:** `a_leftover_binding_gives_a_restored_port_no_vm_while_its_address_leads_to_another_project`, and the cases EB7a and EB7b.

## A move back (EB7c)

Such a binding also let a trunk's move be prepared on a host that lacked its subport's physical network. A binding that is made anew now has every check of a new host.
To name or activate an inactive binding still has none of those, since its guest may run there. The case EB7c shows it.
