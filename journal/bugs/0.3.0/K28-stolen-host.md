# K28. A stolen host speaks for its tenants (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#a-stolen-host).
- **Proof:** the thief has every byte of that host, and so can send whatever it could. A move needs no store, so an honest host may speak for a port that its peer's config places elsewhere. A peer cannot tell the two apart until its config is confirmed, and [it then undoes the lie](../../encryption.md#lasting-damage). A store's signature on each binding would narrow this to the host's own ports, and was not attempted.
- **Test:** `a_stolen_host_cannot_speak_for_another_hosts_vm_of_its_tenant`, which is expected to fail.
