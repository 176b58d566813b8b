#!/usr/bin/env python3
"""C1: a subport that joins a running VM's trunk gets UDP as a load balancer's member. The control adds it before the boot."""
from rig.clients import OWNER, Incomplete, Site, call, rig, serve, until


def case():
    site = Site()
    network = site.network(OWNER, "10.7.1.0/24", site.edge)
    client, member = site.guest(network, "h0"), site.subport(network, "h1", is_late=not rig.CONTROL)
    serve(member.ns, "member", 8053)
    balancer = site.balancer(network)
    for protocol in ("TCP", "UDP"):
        site.listen(OWNER, balancer, protocol, 53, [member.ip], 8053)
    site.applied()
    if not until(lambda: call(client.ns, member.ip, 8053, udp=True) and call(client.ns, balancer["vip"], 53), 10):
        raise Incomplete("the member answers no direct datagram, or no balanced TCP")
    ways = ((client.ns, balancer["vip"]), ("outside", balancer["public"]))
    answers = [until(lambda: call(*way, 53, udp=True, limit=0.5), 15) for way in ways]
    verdict = site.cloud.command(f"trace {client.port} {balancer['vip']} --udp 53", check=False).stdout.strip().splitlines()[-1]
    return not all(answers), f"balanced UDP within 15 s, from inside and from outside: {answers}. The trace: {verdict}"


rig.main(case)
