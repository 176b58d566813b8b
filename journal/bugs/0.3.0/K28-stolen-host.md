# K28. A stolen host speaks for its tenants (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/fault-model.md#a-stolen-host).
- **Proof:** the thief has every byte of that host, and so can send whatever it could. A move needs no store, so an honest host may speak for a port that its peer's config places elsewhere. A peer cannot tell the two apart until its config is confirmed, and [it then undoes the lie](../../encryption.md#lasting-damage).
- **Test:** `a_stolen_host_cannot_speak_for_another_hosts_vm_of_its_tenant` and the one after it, which are expected to fail.

## Why signed bindings would not end it

The store could sign each binding, so that nobody can make one up. But the thief needs none. A VM's former host passes on packets for it, in the name of their true source and its true binding, and the receiver never looks at that host's own.
The second test shows that: every generation in its packet is one that the store has made. To stop it, the first sender would have to seal each packet for a host that it has not heard of, or the former host would have to drop what it now passes on, which loses packets in every move.
With signed histories too, a thief would be left with every source towards the VMs that have ever run on it. That needs a new message and a header with room for it, and was not built.
