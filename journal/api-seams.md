# The API's seams, and what Nova and Horizon ask for

## The problem

QoS, trunks, balancers, shared networks and an importer were all about to edit the same few files. A resource with one action added arms to the router and to both
dispatchers, a line to the list of extensions, and its name to four lists of kinds. A path had one segment, so `qos/policies` could not be written.
Fifteen lines in eight files worked out a tenant from a UUID or a project.

Users met gaps too. `openstack server create` without a network gave 500, Horizon's admin could not send the form for a new network, Kolla's first network was refused,
and Nova refused a port without an address.

## The seams

- A `Collection` has its path, actions and extensions, and a kind is one row. An action says whether it is a move or reaches far, because the scheduler must know before it runs.
- `directory.rs` alone derives a tenant, and clippy refuses the two functions anywhere else in the crate. I considered passing the cloud to it now, for the index of kept UUIDs
  that an importer needs. Nothing would have read that argument, so it waits. Agents still derive a device's name and a traced port from the UUID by themselves.
- `authorize` decides between hidden, forbidden and allowed. One answer changed: an admin who names another project's private network as a gateway gets 400 in place of 404.
- I first wrote a read-only `Listing` for endpoints with nothing stored (9fb75da1). It lost within the hour: agents have a PUT, and the topology's GET writes. A `Service` has endpoints of any method.
- Moving each stored type beside its resource was proposed, and left: the indexes and the NAT code read those types, so the lower layer would have imported the upper.

## The endpoints

| question | options | chosen |
|---|---|---|
| The topology's subnet | Neutron cuts it from a shared default pool, so that projects do not overlap. That needs allocation across tenants. | A fixed private range. Projects may overlap here, and the operator has one command less. Tempest skips its three tests without a pool; with that skip lifted, they pass. |
| A GET that writes | A read, and then a write if nothing is there; or always the write queue | The queue. One transaction makes all three resources, so two servers that boot at once cannot make two, and a quota's refusal leaves nothing. |
| `provider:segmentation_id` | Refuse it, since the tunnel has none; or keep it as a label | A label. Horizon's form demands one for `geneve`, and its first choice is `local`, so both are taken. |
| `vlan`, and `flat` for VMs | Store them; or refuse | Refused: a VM would boot without the network that its owner expects. |
| Zones | None, as OVN without configuration; or one | One, `nova`, which is what templates give as a hint. |
| Deleting an agent | Retire it; or refuse | Refused. Retiring replaces keys, and takes the operator's role. |
| An agent's description | Refuse it; a field of the host's object; a record of its own | I refused it at first (bad77b2c), and one test of Neutron's failed. It is a record in the fleet that no agent is sent. Its id is derived from the host's, because the fleet's counter orders the agents. |

## What the clients showed

- The address counts equal Neutron 29's, field by field, for an empty network and for one with ports. Refusals have the same status, and some another `type`.
- `openstack availability zone list` said "not supported" although every request worked. It looks for the extension by its name, "Availability Zone", and not by its alias.
- Horizon 27 creates `local`, `geneve` and flat external networks, and lists the agents. Its column of free addresses stays empty, because it unwraps the reply twice.
- New request templates sent the generator of bad input down another path, and it failed a check: a port kept NAT ranges on a router that was no longer on its subnet.
  That is meant, for a router with static routes. The check was older than the rule, and had passed by luck.
