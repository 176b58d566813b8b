# K11, X7. A private address went to another project while a host still delivered it

- **Found by:** the project's documents; an outside test showed it.
- **How it showed:** red's VM on a host that heard no relay got 30 of 30 datagrams for green's new VM.
- **Cause:** an address was free once its port was deleted.
- **Fix:** a write that takes an address from a port saves a key that names the port's hosts (`writer/releases.rs`). Other projects pass that address over until each host has applied the write or is retired. A request by name waits for connected hosts.
- **Test:** `a_private_address_stays_with_its_project_until_its_host_has_the_release`, `a_request_for_an_address_waits_for_a_host_that_is_connected`.
- **Cost:** one put and one deletion for each such address. A dead host withholds the addresses of the ports that it is not known to have let go. Each API server looks at every host five times a second.

A record in the tenant would have needed a new format, and would have gone to relays. Older releases ignore a global key, but during an upgrade their API servers neither write nor heed it.

At first a request that had waited in vain got a 409 that was not saved under its key. The simulator found that: a retry got 201.

An outside test found three more gaps, each of which now has a test beside those. A balancer's address has no host of its own, and waits for all of its tenant's. Keys were saved only in tenants that shared something, but a network can be shared later. And a host that had been emptied still withheld its former VMs' addresses.
