# Several projects on one network

## The problem

A project was a tenant: one version, one key, one write queue. So no two projects could meet on a network, no service could put a port on a tenant's,
and no VM could have a public address of its own. 35 of Tempest's tests failed for that, and about 50 more were skipped.

A host decides a packet from one tenant at one version. So a guest's port goes in the tenant of the network's owner, and its security groups must follow it there.
The question was how a copy stays in step with its source.

## The options

Only the last was built. The figures for the others are estimates.

| | exact | what it costs |
|---|---|---|
| Hosts also follow each guest's tenant | no: a packet would have two versions, and the check of stale senders knows one | Every host of a public network holds nearly every tenant, with its key. |
| One transaction changes the source and every copy | yes | It must win the race for the owner's version against that tenant's own queue, which is always one transaction ahead. So it needs a ticket, and holds the owner for a commit and a watch, 5 to 10 ms. That is 100 to 200 rule changes a second for all guests together, with moves waiting in the same line. |
| The guest's write joins the owner's batch | yes | A batch fails if any of its guests writes anything else meanwhile. Terraform does that all the time. |
| **A second write, which the client waits for** | once answered | Two commits for a rule. Copies share the owner's batches. |

The second write needs no log of what is pending. A copy names the revision that it has, so any server sees in the store that it is stale.

## Wrong guesses

- **That a refresh by state cannot bring a rule back.** It cannot if the copy exists, because the deletion rewrites that. But a *first* copy may be decided, then paused while the rule is deleted and
  the deletion answered, and then saved. Guarding the guest's whole version would let a busy guest fail the owner's batches for ever. A key that changes only with groups and floating IPs still lets it
  do that on purpose, so a write whose guard fails is also retried alone. Starting a copy empty would need no guard, but would cut a running VM's connections when it changes groups.
- **That a member's write can simply go to the tenant that it names.** Then any stranger who knows one id can use up that tenant's rates and saved replies.
- **That the datapath needs no change.** Names were per tenant, so a guest could have named its port `www` in any domain for all others, and looked up the owner's private networks.
  And after a restore, a gateway gave an address to another VM of the same tenant after the short quarantine, which could now be another project's.
- **That a broadcast costs only its copies.** The sender reads the rules of each set of groups on the network, and a shared network has one for each project. That is now charged too.
- **Neutron's answers,** twice. It shows a floating IP's port only to an admin, and a shared group's rules only inside the group.

## Measured

See [the figures](earlier-figures.md#a-shared-network). `a_guests_request_takes_as_many_steps_among_200_projects_as_among_4` counts the work of 15 kinds of request.

## Left out

A guest's own router on a shared network would route between two tenants, and so needs a packet with two versions. It is refused.

## After an outsider's check

Three answers were as Neutron's, but not as our pages promise, so they now differ from it. A guest's port sees a peer only in groups
that the peer's port is in; before, the owner could borrow a member's address. A rule that names a shared group keeps its policy.
A port on an external network gets no pooled public IPv6 address, since nothing quarantines one. A claim for each would lift that limit.

## A guest's load balancers and routers

A load balancer whose VIP and members are all on one owner's networks fits in that owner's tenant, as a port does. It took no change to hosts or gateways.
Its members must be its own project's ports: health checks need not pass a member's security groups, and a member is billed for the balancer's traffic.

A guest's router, or a balancer with members on two owners' networks, would take a packet from one tenant to another. The sender's host would need both tenants'
config and keys, and the receiver a rule for two versions. We did not build that, and the API refuses both.

## In the simulator

The kind `sharing` found no bug of its own, so we planted three. A share that is taken from its user failed 33 of 40 seeds, and a group's copy that is never refreshed 16 of 40.
A floating IP that is released before its copy has gone failed none of 600, because every simulated server refreshed copies within milliseconds.
Half of them now leave that to their upkeep, and it fails 9 of 800.

## Facts outside the tenant

A write's version guards only its own tenant. Racing requests took a project 10 public addresses over its quota, and the same gap allowed two default
networks, a group with old default rules, and a router on a deleted IPv6-only network. Six global keys already guarded other such facts, each with
code of its own. They are now one mechanism, `writer/write/facts.rs`, with three more keys.

| for quotas | why, or why not |
|---|---|
| guard the version of every tenant that was counted | A busy shared network's version never holds still, so its guests could make no port at home. |
| give each tenant an allowance, and guard only near the limit | No race until the limit is near, but it needs a protocol to take allowances back. |
| **one key for each project that is in several tenants** | Chosen. Only one project's additions in two tenants collide, and the loser is decided again. |

`store_mib` grows with nearly every write, so it would have made them all collide. It now counts blocks of 16 KiB in each tenant.
A write whose guard failed used to be tried again alone. Every guest's port now has a guard, so one collision would have split a whole storm
into single transactions. Only those whose own key has changed are set apart now, and they still share one.
