# Stateless groups and address groups

**The problem.** OVN has both, and templates that used either were refused. The options below were weighed by reasoning, and only the chosen ones were built.

## Where a stateless port still has flows

Conntrack treats a stateless port as one without port security, and a separate stage judges each packet. So NAT and balancers keep the flows that they had, and their recovery is unchanged.

A floating IP could be translated without a flow. But a VM may have opened a connection by source NAT before it got the floating IP. If that flow were lost,
its next segment would leave from the floating IP: a second translation, which promise 3 forbids. So a floating IP keeps its flows.

The flag is on the port, though users set it on the group. Hosts know a group only as an id, and Neutron forbids both mixing the two sorts and changing a group that has ports.

## One object for an address group, or one for each address

| option | verdict |
|---|---|
| Expand each rule into one for each prefix. | 64 rules over 10,000 prefixes are 640,000 objects. |
| One object for each prefix. | An edit is small, but a prefix costs the store 128 bytes for its key, and a first copy on a shared network could pass a transaction's 65,000 keys. |
| **One object for the group.** | Chosen, as for a router's routes. An edit sends the whole group, and the API already limits a tenant's edits by their bytes. |

A group has one hash table for each family, which is probed once for each prefix length in use. The test that counts instructions finds the same cost for 10 addresses and for 10,000.
