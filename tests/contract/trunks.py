"""Trunks under faults. Two tenants' subports have the same tags, addresses and MACs."""

import time

from cloud import NO_IPV6
from guests import PROMPT_TCP, Guest
from limits import APPLY_LIMIT, barred, during, established, every_way, heals, restart, series_of, store_outage
from linux import sh
from providers import access_port
from run import episode
from traffic import CLOSED_PORT

OWN_PORT, FOLLOWS = 200, 201


def container(run, parent, number, subnet):
    """A port, and a namespace in the parent's VLAN `number` that uses it."""
    guest, tenant = Guest(parent.tenant, number, subnet), parent.tenant
    guest.ns = guest.name
    guest.port = run.api.create(tenant.name, "port", network_id=tenant.networks[subnet], mac_address=guest.mac,
                                fixed_ips=[{"ip_address": guest.ip}], security_groups=[tenant.group])["id"]
    run.record.add("guest", name=guest.name, project=tenant.name, ip=guest.ip)
    sh(f"ip netns add {guest.ns}")
    sh(f"{NO_IPV6}; {PROMPT_TCP}", guest.ns)
    access_port(guest.ns, number, (parent.ns, "eth0"))
    sh(f"""ip link set eth0 address {guest.mac} mtu 1370 up
        ip addr add {guest.ip}/24 dev eth0; ip route add default via {guest.router_ip}""", guest.ns)
    run.traffic.join(guest)
    return guest


@episode(60, hosts=7)
def trunks(run):
    """Subports talk through each kind of move, an outage and restarts. One is then removed while its host hears no relay."""
    api, guests, parents, subports, paths, series = run.api, run.guests, [], [], {}, []

    def change(guest, action):
        entry = {"port_id": guest.port, "segmentation_type": "vlan", "segmentation_id": int(guest.ip.split(".")[3])}
        api.must("PUT", f"{paths[guest.tenant]}/{action}_subports", {"sub_ports": [entry]}, guest.tenant.name)

    for team in run.load.teams[:2]:
        parents.append(parent := run.guest("h4", tenant := team[0].tenant, 230))
        run.traffic.leave(parent)  # whose NIC sees all that is for its subports
        paths[tenant] = "/trunks/" + api.create(tenant.name, "trunk", port_id=parent.port)["id"]
        for number, subnet in ((231, 0), (232, 1)):
            subports.append(guest := container(run, parent, number, subnet))
            change(guest, "add")
            series += every_way(run, guest, team[0], every=0.2)
    established(run, series)
    peer, stray = run.load.teams[0][0], container(run, parents[0], 233, 0)
    sh(f"ip neighbour add {peer.ip} lladdr {peer.mac} dev eth0", stray.ns)
    with barred(run, [OWN_PORT], stray, peer), barred(run, [OWN_PORT], peer, subports[0], port=CLOSED_PORT):
        for host, how in (("h5", "prepared"), ("h0", "bound first"), ("h6", "called off"), ("h4", "resumed first")):
            for parent in parents:
                guests.move(parent, host, how)
            run.expect([21, FOLLOWS], f"trunks had a move that was {how}", series)
        for parent in parents:
            guests.prepare(parent, "h6")
        with store_outage(run):
            for parent in parents:
                guests.resume_on(parent, "h6")
            run.expect([80, FOLLOWS], "trunks have moved without the store", series)
            restart(run, "h6", "h0", "g0")
            run.expect([5, FOLLOWS], "their agent has restarted without the store", series + every_way(run, subports[0], peer))
        heals(run)
        for parent in parents:
            guests.activate(parent, "h6")
        run.expect([FOLLOWS], "that move is recorded", series)

    removed = subports[1]
    run.excuse(*series_of(run, removed))
    with during(run.cloud.cut("h6", run.cloud.relays)):
        change(removed, "remove")
        time.sleep(APPLY_LIMIT)
        with barred(run, [OWN_PORT], removed, peer), barred(run, [OWN_PORT], removed, run.outside):
            time.sleep(1)
    run.expect([FOLLOWS], "another subport was removed", series_of(run, *subports), hold=4)
