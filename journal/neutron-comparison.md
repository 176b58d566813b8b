# Answering as Neutron does

## The problem

The API was written from Neutron's reference, and checked with clients that we drove ourselves. Other people's clients stopped on their first day.
Kubespray, Cluster API and Gardener each make one IPv6 rule, which was refused. Heat's update of an IPv4 group failed half done for the same reason.
Terraform replaced a rule with `protocol = "0"` at every run, Nova's service token was ignored, and links behind a proxy said `http://`.
Each report was one case of a kind, and mending the cases would have left the kinds.

## The method

Neutron 29 and Keystone 30 run from PyPI on SQLite, with no agents. `make neutron` sends both clouds about 2,700 requests: each attribute with empty, null,
odd and boundary values in a POST and a PUT, a GET after each, and filters, pages and revisions. A difference fails unless `tests/neutron/meant.py` gives its reason.

With the final list, release 0.2.0 has other differences in 422 requests, and cannot finish three scenarios. This release has none.

Two of my first choices were wrong:

- I compared only the replies to writes. Neutron's reply is often not what it shows later, and clients read back with a GET. Then I listed an address pair's MAC in
  capitals as such an echo. The GET showed that Neutron keeps the spelling, and Terraform would never have settled.
- One scenario left a default rule behind on the cloud that had accepted it, which made every later group differ.

## IPv6 rules beside release 0.2.0

A 0.2.0 host knows no families. It never matches IPv4 by an IPv6 prefix, but it would by an IPv6 rule that names a group, and every default group gets one.

| option | 0.2.0 hosts | rollback |
|---|---|---|
| A field that must be understood, used once all processes are new | are safe, but one that returns late drops its tenants' packets | ends with the first new project, although nobody asked for a feature |
| A new kind of object, which older processes skip | are safe | works, but deleting a group there leaves its IPv6 rules behind, and every match on a kind gains an arm |
| **Encode the rule as `::/0`, with the group in a further field** | are safe | works; a 0.2.0 API server labels such rules IPv4 |

I chose the third. In memory a rule has a plain `ethertype`, and only its encoding knows the trick. With 0.2.0's programs on a store that 0.3.0 wrote, the hosts
dropped IPv4 that only IPv6 rules allowed, and the rules were whole after upgrading again. Because of the wrong label, no IPv6 rule is made while an older process is connected.

The usual gate for a format is shut until a relay has reported. With it, a group made while the relays are down would silently lack its IPv6 rules.
So this gate shuts only when an older process is known.

Default rules belong to no project. The fleet's tenant would have sent every agent a new version for each edit, so they live in a project of their own,
whose unwritten state is Neutron's four rules. A project's first default group gives each rule the id of its template, so a read before the first write shows ids that stay.

## Where we do not follow

- Neutron rewrites `10.0.0.1` to `10.0.0.1/32`, and ports 1 to 65535 to null. Terraform's provider compares both with its file, so it would replace the rule at every run.
  Files that settle on 0.2.0 would have stopped settling. These two read back as written.
- What 0.2.0 accepted and Neutron refuses stays accepted, unless one of the suites tests the refusal.
- A network may have any MTU, but hosts use at least 576. With 68, one frame of 64 KiB would become 1,355 fragments.
- Several next hops are weighed by destination address alone, because a route is looked up by that. A /32 therefore uses one of its next hops.
  Hashing the flow would spread that too, and would change every caller of the lookup.

## Keystone

I read keystonemiddleware 14, and built service tokens, access rules and tokens without a project from that. Then 17 sorts of real token went to both clouds, each with five
sorts of service token. One differed, and no reading had shown it: Keystone lets a token ask about itself, except a trust's that impersonates, whose user is not the one in
the policy's target. Heat and Magnum use those. A server now asks again with its own account after a 403. Always using the account was simpler, but a wrong password in that
file would then have stopped every request, and a cloud without Nova has no such file.

A check used to be dropped after 3 s, so a Keystone that took 4 s failed every request. It now has no limit but the client's patience, and requests with one token share one call.

`X-Forwarded-Proto: https` is believed from anyone, as Neutron's own links do. Believing it only from listed proxies would have kept leaking tokens for each operator
who had followed the guide. A forged host or prefix could mislead a cache, so those need the list.

## The API suites

Tempest 47.0.0 and neutron-tempest-plugin 3.3.0, with `ipv6 = true`: 356 of 1,016 tests passed before. [The API's page](../docs/api.md#clients-that-are-tested) has the present count.
Several small failures needed refusals that 0.2.0 did not make: a quota that was set now stops an admin, and a floating IP with forwardings cannot be deleted.
The default quotas of 0.2.0 still do not stop an admin, because tools that load a cloud rely on that.

## The last ten failures that OVN does not have

Seven went, which took the count from 852 to 859.

| failure | what was done |
|---|---|
| a hidden `marker` | Neutron ignores it in most lists. I guessed six kinds, and the comparison named five more. |
| a member's filter by `provider` attributes | It works, on the networks that the member sees. |
| a default quota and an admin | It stops one for the kinds that 0.2.0 lacked. That release documented the reverse for its own. |
| a gateway on a network without a subnet | Merely accepting it would leave a router that raced its subnet without NAT. So the first subnet is followed by a write for each such router. |
| a member deletes its external network | Allowed once it has no subnet. |
| two for trunks' MTUs | They assume Neutron's smaller overlays. `--overlay-mtu` lets an operator have that, and the suite sets it. A VLAN at the wire's full MTU is [still not possible](provider-networks.md). |

Two stay. A member's `access_as_external` could pass its test if allowed only without subnets. That would serve nobody, and each edit of such a network would make other tenants' claims of addresses retry.
Weights in the agent's queue would guarantee a minimum of its CPU, but not of the link.

The eighth to go was deleting an external network that has other projects' idle floating IPs. That takes a write in each tenant.

| option | verdict |
|---|---|
| The floating IPs first, as in Neutron | A deletion that is then refused has destroyed some. |
| The network first; then delete each floating IP whose network is missing | It infers. A view that lacks one tenant would cost the whole cloud its addresses. |
| **The network first, with a record that names each floating IP** | Built. The record counts as a copy, so the refreshes that exist finish the job after any crash. It costs one stored kind. |

A test for that found a bug that 0.2.0 did not have: `router:external: false` was accepted while routers and floating IPs used the network, because the check ran after the change.

`test_create_floatingip_with_specified_ip_address` failed once, in a run of only some classes. It asks for the lowest address that no port has, which was probably in another project's quarantine.

A replay of Kubespray's calls gave up on its balancer after 30 s. It starts its servers after the monitor has found them down, and Kubespray's monitor needs five checks, 10 s apart. The balancer answered at 50 s.
