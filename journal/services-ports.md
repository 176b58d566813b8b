# Other services' ports

## The problem

Octavia, Trove, Ironic and SR-IOV could not be used. Octavia 19's own network driver showed the first two faults, and plain requests the third.

1. A port that a service made on a tenant's network, without a `project_id`, became the tenant's. The tenant could strip its groups, and Nova attaches no port of another project.
2. With the port in the service's project, its pair for the tenant's VIP got 200 and did nothing, because an address stays in its project.
3. Any `binding:vnic_type` but `normal` got 400.

## Whose port

It is now the caller's, as in Neutron, if the caller has the role `service` or Keystone's `admin`. Octavia's account commonly has just the second.

The first try did that for every admin, the operator of the users file too. It failed about 100 of the 447 tests of the API and the writer, whose setup binds tenants' ports as that operator.
Operators' scripts will have relied on the same documented rule, and they gain nothing from losing it, since no service logs in that way. So they keep it.

## Lending an address

| option | why not |
|---|---|
| Any pair that an admin writes counts, on any port | Admins write pairs on guests' ports at those guests' request, since guests cannot. That would hand one tenant another's VIP. |
| The pair stores the lender's id, and hosts compare it with the port that has the address | This was the first design, and was not built. Deleting the lender changes no borrower, so nothing withholds the address while a borrower's host is cut off: the lender is unbound and has no hosts. Gateways have only some unbound ports, so they could not make the comparison. And a void pair would fall back to an ordinary one for a free address. Each needs another rule. |
| **The write that ends a loan removes the pair** | Chosen. |

Lender and borrower are in one tenant, so one version has both changes. The rest exists already: a port that gives up a pair leaves a release that names its hosts, and that edit counts as taking a permission away.
A restore compares pairs as before. The datapath has one new test, in `is_anothers`, which it makes only after the projects have been found to differ.

The price is a difference from Neutron: the pair disappears. Octavia rebuilds a deleted VIP port in its failover, and makes new amphorae's ports then.
The release is in the service's name, so even the lender's project waits for a cut-off amphora's host before it gets the address again. In its own name, its next VM's traffic could have reached the amphora.

Only a pair that is new borrows. Clients send lists back, and a pair that was written for a free address must not take a port that another project has made there since.

## Hardware

The plan was to send such ports to no agent. They are sent as unbound ports instead, which needed no change in any agent: hosts already look for an unbound port's address on the wire.
That also keeps other projects' VMs from the machine's address and MAC. Its binding is only a name in the API's record.

One check, in the pass that ends every write, refuses what no agent will enforce. So it also covers trunks, imports and later edits of the network.
No host reports such a port, so its plug is saved with the write, like Nova's other saved events.

## Found afterwards

- A release knew an address to be public only if it was a port's fixed IP. A VIP on an external network could therefore go to another project after its quarantine, while a cut-off amphora's host still delivered it. Borrowed addresses now count too.
- `meshgate evacuate` found SR-IOV ports by their host's name, and would have renamed their bindings and called them moved. It leaves them out.

## Found by a test from outside

These came from real processes, driven by someone who had written none of the code.

- **The service could take a lent address for itself.** A VIP's port was deleted while its amphora's host was cut off. The tenants got 409 for the address, but the service got 201, since the release was in its name.
  Its new port may be another tenant's database, whose callers on that host reached the amphora. A borrowed address is now released in no project's name.
  The first idea was to let a borrowing pair skip the check, so that an amphora on a dead host can still be replaced. But a restore can bring back a VIP that another project has had since. So a borrower asks in that same name instead.
- **A lender could be put to use beside a cut-off borrower.** The write that bound it ended the loan, but withheld nothing, since the port kept its address. On the amphora's host, another project's calls to the new VM reached the amphora, which could also send as that VM.
  No host can have confirmed a write that is still being made, so that write is now refused. The pairs go first, and the port is free once their hosts have the release.
- **A bound port of hardware could change its MAC,** and its tenant could ask for that. The machine kept the old one, which was then free for any project. It gets 409, like a VM's port.
- **The import stopped naming a loss.** It used to refuse every `binding:vnic_type` but `normal`. Now it took such ports without a word, although their machines lose their addresses with Neutron's DHCP server. Those are listed as `unleased_hardware`.

What held: a borrowed VIP's floating IP, port forwarding and public IPv6 address through failovers, a migration and restarts, and an upgrade from 0.4.0.
No tenant could edit a service's port, put it into a trunk, a router or a load balancer, or pass for it or its VIP in a remote group.
