"""A directed episode for IPv6: tenants with equal addresses, and a public prefix that changes tenants."""

import collections
import contextlib
import itertools
import socket
import threading
import time

from limits import APPLY_LIMIT
from linux import now, open_socket, sh, wait_for
from run import episode
from segments import repeating

PRIVATE, POOL, PUBLIC = "fd00:1::/64", "2001:db8:100::/48", "2001:db8:100::/64"
OUTSIDE, PORT = "2001:db8:ffff::2", 7600


def turn_on(*devices):
    return "; ".join(f"sysctl -qw net.ipv6.conf.{it}.accept_dad=0 net.ipv6.conf.{it}.disable_ipv6=0" for it in devices)


def address_of(guest, prefix):
    """What SLAAC makes of its MAC, fa:16:3e:00:00:NN."""
    return f"{prefix.removesuffix('/64')}f816:3eff:fe00:{guest.mac[-2:]}"


class Mail:
    """Numbered datagrams, and who got each. The judge reads only IPv4, so these keep their own record."""

    def __init__(self, ends):
        self.sockets = {end.name: open_socket(end.ns, family=socket.AF_INET6) for end in ends}
        self.got, self.meant, self.numbers, self.lock = collections.defaultdict(list), {}, itertools.count(), threading.Lock()
        for sock in self.sockets.values():
            sock.bind(("::", PORT))
            sock.setblocking(False)

    def send(self, sender, address, receiver):
        number = next(self.numbers)
        self.meant[number] = [receiver.name] if receiver else []
        with contextlib.suppress(OSError):
            self.sockets[sender.name].sendto(b"%d" % number, (address, PORT))
        self.collect()
        return number

    def collect(self):
        with self.lock:
            for name, sock in self.sockets.items():
                with contextlib.suppress(OSError):
                    while True:
                        self.got[int(sock.recv(99))].append(name)
        return self.got

    def arrive(self, letters, within):
        def all_arrive():
            numbers = [self.send(*letter) for letter in letters]
            return wait_for(lambda: all(self.collect()[number] for number in numbers), 0.3)

        return bool(wait_for(all_arrive, within))

    def wrong(self):
        return [(names, self.meant[number]) for number, names in self.collect().items() if names not in ([], self.meant[number])]


def connect(caller, address, callee):
    """Both ends of a TCP connection."""
    client, listener = (open_socket(end.ns, socket.SOCK_STREAM, socket.AF_INET6) for end in (caller, callee))
    with listener:
        listener.bind(("::", 0))
        listener.listen()
        for sock in (client, listener):
            sock.settimeout(10)
        client.connect((address, listener.getsockname()[1]))
        server, _ = listener.accept()
    server.settimeout(10)
    return client, server


def carries(client, server):
    """The server speaks first, which only the connection's state lets it do."""
    with contextlib.suppress(OSError):
        return all(sender.send(b"x") and receiver.recv(1) == b"x" for sender, receiver in ((server, client), (client, server)))
    return False


def wire_outside(cloud):
    hops = " ".join(f"nexthop via 2001:db8:fffe::{n}" for n, _ in enumerate(cloud.gateways, 2))
    sh(f"""{turn_on("lo", "underlay", "border")}; sysctl -qw net.ipv6.conf.all.forwarding=1
        ip addr add 2001:db8:fffe::1/64 dev underlay; ip addr add 2001:db8:ffff::1/64 dev border; ip route add {POOL} {hops}""")
    sh(f"{turn_on('eth0')}; ip addr add {OUTSIDE}/64 dev eth0; ip -6 route add default via 2001:db8:ffff::1", "outside")
    for n, name in enumerate(cloud.gateways, 2):
        sh(f"""{turn_on("lo", "eth0", "meshgate0")}; sysctl -qw net.ipv6.conf.all.forwarding=1
            ip addr add 2001:db8:fffe::{n}/64 dev eth0; ip -6 route add default via 2001:db8:fffe::1""", name)


def add_subnet(api, tenant, cidr):
    """Returns its id, or None if the prefix is in quarantine."""
    wish = {"network_id": tenant.networks[0], "ip_version": 6, "cidr": cidr, "use_default_subnetpool": cidr == PUBLIC}
    reply = api.insist("POST", "/subnets", {"subnet": wish | {"ipv6_ra_mode": "slaac", "ipv6_address_mode": "slaac"}}, tenant.name)
    if reply.status == 409:
        return None
    subnet = reply.body["subnet"]
    api.must("PUT", f"/routers/{tenant.router}/add_router_interface", {"subnet_id": subnet["id"]}, tenant.name)
    return subnet["id"]


@episode(75, hold_down=8)
def dual_stack(run):
    """Two tenants have the same IPv6 addresses through moves and faults, and a prefix changes tenants and is restored."""
    api, cloud, guests, tenants = run.api, run.cloud, run.guests, [run.red, run.green]
    wire_outside(cloud)
    api.create("admin", "subnetpool", name="public", prefixes=[POOL], shared=True, is_default=True)
    for tenant in tenants:
        add_subnet(api, tenant, PRIVATE)
        for direction, protocol in itertools.product(("ingress", "egress"), ("udp", "tcp")):
            api.create(tenant.name, "security_group_rule", security_group_id=tenant.group, direction=direction, ethertype="IPv6", protocol=protocol)
    public = add_subnet(api, run.red, PUBLIC)
    pairs = [(run.guest("h4", tenant, 230), run.guest("h5", tenant, 231)) for tenant in tenants]
    (red, _), (green, _) = pairs
    for guest in itertools.chain(*pairs):
        sh(turn_on("eth0"), guest.ns)
    mail, address = Mail([run.outside, *itertools.chain(*pairs)]), address_of(red, PUBLIC)
    inside = [(a, address_of(b, PRIVATE), b) for pair in pairs for a, b in (pair, pair[::-1])]
    letters = [*inside, (run.outside, address, red), (red, OUTSIDE, run.outside)]

    connections = []

    def all_arrive(when):
        run.fact([160], f"IPv6 passes in each tenant and with the outside within 4 s, {when}", mail.arrive(letters, 4), True)
        run.fact([160], f"every IPv6 TCP connection carries on, {when}", all(carries(*it) for it in connections), True)

    all_arrive("without a fault")
    connections.extend(connect(*letter) for letter in letters)
    with repeating(lambda: [mail.send(*letter) for letter in [*letters, (green, OUTSIDE, None)]], 0.02):
        for host, how in (("h0", "prepared"), ("h5", "bound first"), ("h2", "called off"), ("h4", "resumed first")):
            guests.move(red, host, how)
            all_arrive(f"after a move that was {how}")
        run.applied()
        outage = run.lose_majority()
        for agent in ("h4", "h5", cloud.gateways[0]):
            cloud.kill(agent).end()
            all_arrive(f"with the store down, after a restart of {agent}")
        for fault in outage:
            fault.end()
    run.store_recovers([17], "After the outage")

    def release(tenant, subnet):
        api.must("PUT", f"/routers/{tenant.router}/remove_router_interface", {"subnet_id": subnet}, tenant.name)
        began = now()
        api.must("DELETE", f"/subnets/{subnet}", who=tenant.name)
        return began

    def one_quarantine(what, since):
        """The gateways have 3 s to confirm what begins it."""
        waited = round(now() - since, 1)
        run.fact([161], f"{what} after one hold-down, and at most 3 s more", 0 <= waited - cloud.hold_down <= APPLY_LIMIT or waited, True)

    def take_prefix(tenant, since, why):
        made = []
        wait_for(lambda: made.append(add_subnet(api, tenant, PUBLIC)) or made[-1], 3 * cloud.hold_down, 0.1)
        one_quarantine(f"another tenant gets a prefix {why}", since)
        return made[-1]

    cloud.backup()
    stale, stale_gateway = cloud.cut("h4", cloud.relays), cloud.cut(cloud.gateways[1], cloud.relays)
    release(run.red, public)
    is_granted = wait_for(lambda: add_subnet(api, run.blue, PUBLIC), cloud.hold_down + APPLY_LIMIT, 0.5)
    run.fact([49, 161], "another tenant gets a prefix while a stale gateway may still route it", is_granted, False)
    since = now()
    stale_gateway.end()
    public = take_prefix(run.blue, since, "once a stale gateway is back")
    take_prefix(run.green, release(run.blue, public), "once it is released")
    run.fact([25, 161], "a stale host still sends from the prefix", mail.arrive([(red, OUTSIDE, None)], 1), False)
    stale.end()
    run.fact([3, 161], "the prefix leads to its new tenant", mail.arrive([(run.outside, address, green)], 1 + APPLY_LIMIT), True)

    since = now()
    cloud.restore(1000)
    # Each of these is a late answer for the tenant that had the prefix until the restore.
    with repeating(lambda: mail.send(run.outside, address, green), 0.02):
        time.sleep(since + cloud.hold_down - 0.2 - now())
    run.fact([89, 161], "the prefix is back with its tenant at the backup", mail.arrive([*inside, (run.outside, address, red)], 15), True)
    one_quarantine("a restore gives a prefix back", since)
    run.fact([4, 25, 89, 160], f"of {len(mail.meant)} IPv6 datagrams, those that reached the wrong guest, or one twice", mail.wrong(), [])
