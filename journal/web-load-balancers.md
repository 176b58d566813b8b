# Web load balancers in the API

## The problem

Most tenants with a web site need TLS, rules by path, or the client's address in a header. All of that got 501, as did 151 of octavia-tempest-plugin's 632 API tests.
The plan was stock HAProxy on ports of the tenant, behind [the existing balancer](load-balancers.md). [Another entry](web-proxies.md) has the hosts' side.
The options here were weighed on paper, and only the chosen ones were built.

## How a proxy reaches a member

A member's groups admit the VIP, and had to go on meaning that when its listener gains a proxy.

| option | against it |
|---|---|
| The proxy calls from its own address. | Every group that admits just the VIP breaks. So does a member that trusts the PROXY header only from there, and one on a subnet without a router to the VIP's. |
| The same, with a hidden twin of each rule that admits the VIP | It mends only the first. A rule that admits the proxy's address but not the VIP would admit too much, and twins must follow shared groups into other tenants. |
| **The proxy calls a hidden listener of the same VIP, which has that one member.** | Each member costs three more objects, and each connection is translated twice. |

So a proxy needs no route, and its own rules let it talk to nothing but the VIP.

**A wrong guess** was that the datapath need not change at all. A balancer keeps the client's address for all of its listeners or for none, but here the first leg must and the second must not.
Two balancers on one VIP cannot be told apart. So a member on a proxy's port always sees the client, while its rules still judge the VIP. That is two conditions in `pipeline/balancer/member.rs`.
The second also keeps clients from calling a proxy directly, past `allowed_cidrs`.

The first draft removed a member's hidden listener in the write that deleted it. Proxies learn of that some tens of milliseconds after the member's host, and would have sent requests into nothing. It then stayed for 30 s, which was too short too: see below.

## Where the config is

| option | against it |
|---|---|
| An object for each policy and rule, as for members | Every host of the tenant gets them all, and each proxy's host must join them. |
| **The whole config in each proxy's port** | An edit writes all of it three times, and gateways get it too. So a balancer's proxies serve at most 2,000 members. |

One function derives the ports, their config and the hidden objects, in the pass that ends every write. So an import, a guest's eviction or a member's new port cannot leave them behind.

## When it is `ACTIVE`

Skipping a host that no relay hears would be quick, but that host may still forward, by an older config. So the status waits for every proxy, and a silent host's is replaced after 10 s.
Servers remember a host's last report, so a death without an edit changes no status.

## Who says that a host takes proxies

A flag of the agent would be simplest. But a stolen host could then announce room, and be handed keys. So the operator's word is in the store, and the host only says whether it can.

## A listener does not go back

Changing between the two ways changes the listener's pool, which ends its connections. Terraform replaces a policy by deleting it first, and would have done that twice. So a listener keeps its proxies.
The first change still ends connections. To keep them, a client's host would have to follow a flow to a member of a pool that its listener no longer has.

## A VIP on the public subnet

| option | against it |
|---|---|
| A port on the external network | That is in another tenant than the members. |
| A floating IP to a port on the members' subnet | The balancer is made before its members, and that subnet may have no router. |
| **A floating IP to a small hidden network, whose router has no address of its own** | Members see an inner address, and not the public one. |

Making the inner address the public one needs a subnet around it, and gateways refuse clients from a tenant's own subnets. That would have shut out the neighbouring public address.

## What the suite says

Of the 632 tests, 537 passed with the versions that the API listed before, and 35 failed. Listing up to 2.27, which clients ask for before they use ALPN or HSTS, made that 531 and 61.
The 26 further failures all want `SCTP` or `PROMETHEUS`. Those were never served, and the suite had skipped them or accepted their refusal. Each figure is one run.

## What a first user found

Someone who wrote none of it tried it for twenty minutes.

| case | fix |
|---|---|
| A guest of a shared network gave its proxy's port a floating IP. Only the pass in the owner's tenant refused that, and so refused its copy for ever. `meshgate wait` then failed for everybody. | It is refused where the guest's write is decided. No check refuses a copy. |
| A hidden listener admitted the proxies by address. A VM whose pair covers the subnet took one, and reached members past TLS and all policies. | The member's host checks the caller's port. |
| A hidden listener moved aside for a tenant's new one on its port, so old proxies reached the wrong pool. | Both keep the port, and the caller's address chooses. These two are further changes to the datapath. |
| An idle connection brought a request by the old config after its member's hidden listener had gone. | That also waits out the idle timeout. |
| A hidden listener went by the clock, while a WebSocket to a former pool or a proxy that could not reload still used it. | It stays while its member is up, or a proxy serves an older config. |
| Taking a host out removed its proxies at once. | They are drained. |

## Regular expressions

The API reads them with Rust's parser, which has no verbs to lift PCRE2's limit. We took its syntax for a subset of PCRE2's, and the first test showed otherwise: `(?R)` is a flag in one, and recursion in the other.
Flags, nested classes and anchors are now checked one by one.
