"""Load balancers under faults. Two tenants have the same VIP and members, one under each provider."""

import time

from connections import PORT, Connections
from limits import APPLY_LIMIT, during, heals, killed, restart, store_outage
from linux import now, sh
from run import episode

LBAAS, VIP = "/load-balancer/v2/lbaas", "192.168.0.251"
ONE_MEMBER, GOES_ON, IS_CUT, MONITORED, LIMITED = 170, 171, 172, 173, 174
MONITOR = {"delay": 1, "timeout": 1, "max_retries": 1, "max_retries_down": 2}
MONITOR_LIMIT = 2 * 1 + 1 + 0.1


def admit(api, project, group):
    for version in ("IPv4", "IPv6"):
        for direction in ("ingress", "egress"):
            for protocol in ("tcp", "udp"):
                api.create(project, "security_group_rule", security_group_id=group, direction=direction, ethertype=version,
                           protocol=protocol, port_range_min=PORT, port_range_max=PORT)


class Balancer:
    """A TCP and a UDP listener on one port. The seed draws their algorithms."""

    def __init__(self, run, project, network, provider, vip=VIP, **more):
        self.api, self.project, self.listeners, self.pools = run.api, project, {}, {}
        subnet = self.api.must("GET", f"/subnets?network_id={network}&ip_version=4")["subnets"][0]["id"]
        self.made = self.create("loadbalancer", vip_subnet_id=subnet, provider=provider, **({"vip_address": vip} if vip else {}), **more)
        floating = self.api.create(project, "floatingip", floating_network_id=run.guests.public, port_id=self.made["vip_port_id"])
        self.vip, self.public = self.made["vip_address"], floating["floating_ip_address"]
        for protocol in ("TCP", "UDP"):
            algorithm = run.random.choice(("ROUND_ROBIN", "LEAST_CONNECTIONS"))
            print(project, provider, protocol, algorithm, flush=True)
            listener = self.create("listener", loadbalancer_id=self.made["id"], protocol=protocol, protocol_port=PORT)["id"]
            self.listeners[protocol] = listener
            self.pools[protocol] = self.create("pool", listener_id=listener, protocol=protocol, lb_algorithm=algorithm)["id"]

    def create(self, kind, **attributes):
        return self.api.must("POST", f"{LBAAS}/{kind}s", {kind: attributes}, self.project)[kind]

    def set_members(self, addresses, drained=()):
        members = [{"address": it, "protocol_port": PORT, "weight": int(it not in drained)} for it in addresses]
        for pool in self.pools.values():
            self.api.must("PUT", f"{LBAAS}/pools/{pool}/members", {"members": members}, self.project)

    def set_listeners(self, **attributes):
        for listener in self.listeners.values():
            self.api.must("PUT", f"{LBAAS}/listeners/{listener}", {"listener": attributes}, self.project)

    def monitor(self):
        for protocol, kind in (("TCP", "TCP"), ("UDP", "UDP-CONNECT")):
            self.create("healthmonitor", pool_id=self.pools[protocol], type=kind, **MONITOR)


class Site:
    """A tenant's balancer, with a client on h0, members on h4 and h5, and a spare on h6."""

    def __init__(self, run, connections, tenant, provider):
        admit(run.api, tenant.name, tenant.group)
        self.client, *self.servers = [run.guest(host, tenant, number) for number, host in enumerate(("h0", "h4", "h5", "h6"), 230)]
        for server in self.servers:
            connections.serve(server, server.ip)
        self.outside, self.balancer = run.outside, Balancer(run, tenant.name, tenant.networks[0], provider)
        self.use(0, 1)

    def use(self, *numbers, drained=()):
        self.balancer.set_members([self.servers[n].ip for n in numbers], [self.servers[n].ip for n in drained])

    def ways(self, numbers):
        servers = [self.servers[n] for n in numbers]
        return [(self.client, VIP, servers), (self.outside, self.balancer.public, servers)]


def two_sites(run):
    connections = Connections(run)
    sites = [Site(run, connections, run.red, "amphora"), Site(run, connections, run.green, "ovn")]
    run.applied()
    return connections, sites, lambda *numbers: [way for site in sites for way in site.ways(numbers)]


@episode(70, hosts=7)
def balancers(run):
    """Connections stay with their members through changes of the pool, moves, restarts, a dead gateway and an outage."""
    cloud, guests = run.cloud, run.guests
    connections, sites, ways = two_sites(run)
    held = connections.open([ONE_MEMBER], "after the balancers were made", ways(0, 1), 4)

    def all_work(why, *numbers):
        connections.go_on([GOES_ON], why, held)
        held.extend(connections.open([GOES_ON], why, ways(*numbers), count=len(held) < 64))

    for site in sites:
        site.use(0, 1, 2, drained=[0])
    run.applied()
    all_work("after a member was added and another drained", 1, 2)
    for part, host, how in ((0, "h1", "prepared"), (1, "h4", "bound first"), (None, "h4", "prepared"), (0, "h5", "resumed first")):
        for site in sites:
            guests.move(site.client if part is None else site.servers[part], host, how)
        all_work(f"after a {'client' if part is None else 'member'}'s move that was {how}", 1, 2)
    for site in sites:
        guests.prepare(site.servers[1], "h2")
    with store_outage(run):
        for site in sites:
            guests.resume_on(site.servers[1], "h2")
        all_work("after a member's move without the store", 1, 2)
        for names in (["h2", "h5"], ["h4"], cloud.gateways):
            restart(run, *names)
            all_work(f"after a restart of {', '.join(names)} without the store", 1, 2)
        with killed(run, "g0"):
            all_work("after a gateway's death without the store", 1, 2)
    heals(run)
    for site in sites:
        guests.activate(site.servers[1], "h2")

    def are_cut(why, cut):
        time.sleep(APPLY_LIMIT)
        since = now()
        time.sleep(1.5)
        run.fact([IS_CUT], f"of {len(cut)} connections, those that arrive 3 s {why}", [it.name for it in cut if it.arrivals[-1][0] > since], [])

    orphans = [it for it in held if it.server in [site.servers[0].name for site in sites]]
    for it in orphans:
        it.may_change_server, it.servers = True, next(site.servers for site in sites if site.servers[0].name == it.server)
    with during(cloud.cut("h5", cloud.relays)):  # the deleted member's host
        for site in sites:
            site.use(1, 2)
        are_cut("after their member was deleted", cut := [it for it in orphans if it.protocol == "tcp"])
        held[:] = [it for it in held if it not in cut]
        all_work("after a member was deleted", 1, 2)
        run.fact([IS_CUT], "UDP flows that stay with a deleted member", [it.name for it in held if it.server.endswith("-231")], [])
    for site in sites:
        site.balancer.set_listeners(allowed_cidrs=["10.9.0.0/16"])
    are_cut("after `allowed_cidrs` left their clients out", held)
    connections.try_once(ways())
    connections.judge([4, 9, ONE_MEMBER])


@episode(55, hosts=7)
def balancer_monitors_and_limits(run):
    """Without the store, monitors find a dead host and a deaf guest. A listener's limit holds over a restart and a move."""
    connections, sites, ways = two_sites(run)
    for site in sites:
        site.balancer.set_listeners(connection_limit=6)
    run.applied()
    held = []

    def limit_holds(why):
        for _ in range(3):
            held.extend(it for it in connections.try_once(ways(0, 1), 4, keep=True) if it.arrivals)
        run.fact([LIMITED], f"connections that four listeners with a limit of 6 have taken, {why}", len(held), 4 * 6)

    limit_holds("with no fault")
    for site in sites:
        run.guests.move(site.servers[0], "h6", "prepared")
    limit_holds("after a member's move")
    with store_outage(run):
        restart(run, "h5", "h6")
        limit_holds("after the members' agents restarted without the store")
    heals(run)
    connections.close(held)
    for site in sites:
        site.balancer.set_listeners(connection_limit=-1)
        site.balancer.monitor()
    run.applied()
    connections.open([MONITORED], "after monitors were added", ways(0, 1), 0)

    def is_left(why):
        time.sleep(MONITOR_LIMIT)
        failed = [it.name for _ in range(3) for it in connections.try_once(ways(0), 3) if it.answered < 0]
        run.fact([MONITORED], f"new connections that fail {MONITOR_LIMIT} s after {why}", failed[:4], [])

    def is_used_again(why):
        time.sleep(3)
        used = {it.server for _ in range(4) for it in connections.try_once(ways(0, 1), 3) if it.server}
        run.fact([MONITORED], f"the members in use 3 s after {why}", len(used), 4)

    with store_outage(run):
        for fail in (run.cloud.kill, run.cloud.cut):
            with during(fail("h5")):
                is_left(f"a {fail.__name__} of a member's host")
            is_used_again("that host returned")
        for state, judge, why in (("nomaster", is_left, "a guest fell silent"), ("master {}", is_used_again, "it woke")):
            for guest in (site.servers[1] for site in sites):
                sh(f"ip link set {guest.legs['h5']} {state.format(guest.hub)}", "hubs")
            judge(why)
    connections.judge([4, 9, ONE_MEMBER])
