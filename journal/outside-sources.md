# Which sources the outside may not use

A VM whose rules admitted its own subnet took packets from the outside that claimed to come from there,
and sent its answers to the real neighbour. Sources in the public pool passed too. In
`crates/cli/tests/linux/spoofing.rs`, with a border router that does not filter, all four forged sources
were delivered before, and none is now.

## The pool, at the gateway

- **Drop sources that some port has.** The gateway knew those already. But it misses free addresses and
  floating IPs that lead nowhere, and rules name the whole pool.
- **Drop the whole external subnet.** The upstream router lives there, and other machines may.
- **Drop the allocation pools, and what ports have outside them.** Chosen. Gateways are now sent the external subnets.

A VM's call to a pool address that a gateway knew no owner of used to go out, and come back in by the
border router. It would now be dropped as forged on its return, so it is dropped at once.

## Private addresses, at the host

- **Drop all private ranges at the gateway.** Simple, and it ends every cloud whose outside is a company network.
- **A reverse path check in the VM's router.** Chosen. Hosts have each tenant's routes, and gateways do not.

It runs only for a packet that would open a connection. So it costs established traffic nothing, an ICMP
error from an upstream router passes whatever its address, and a new route cuts no connection. Routes
shorter than /8 are left out, or a default route through a firewall VM would shut out everyone.

A tenant's subnet that the router does not reach is the hard case. It may be a back-end network that a
rule trusts, or it may overlap a real part of a private outside. Such a source is judged as if it were
unknown: it gets in where everyone does, and nowhere else.

## What the simulator found on the way

Forged packets changed what each seed does, and one in 3,000 then lost a first packet in a calm network.
A VM used a NAT range 0.3 ms after it was granted, through a gateway that had it. The reply came to a
gateway that got the grant 0.7 ms later. Outbound packets already waited for a grant; replies now do too.
