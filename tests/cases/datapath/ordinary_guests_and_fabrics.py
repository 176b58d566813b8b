"""What the datapath does with ordinary set-ups of guests and fabrics."""

import socket

from rig.clients import OWNER, call, open_socket, play, serve, sh, spawn, until
from rig.ordinary import (
    BARE,
    CONTROL,
    Town,
    allow_big_tcp,
    announce,
    drops,
    in_words,
    jumbo_site,
    marks_that_arrive,
    sink,
    upload,
)


def direct_return():
    """A director holds a virtual IP, and hands its packets to a server, which answers directly. Neither has port security. Control: nor has the client."""
    town = Town(hosts=3)
    address, public = town.reserve()
    client, director, server = town.guest("h0", **BARE if CONTROL else {}), town.guest("h1", **BARE), town.guest("h2", **BARE)
    sh(f"sysctl -qw net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2; ip addr add {address}/32 dev lo", server.ns)
    sh(f"""ip addr add {address}/32 dev eth0; nft add table ip lvs
        nft add chain ip lvs own '{{ type filter hook input priority 0; }}'; nft add rule ip lvs own ip daddr {address} drop""", director.ns)
    cable = open_socket(director.ns, socket.SOCK_RAW, socket.AF_PACKET)
    for option in (15, 23):  # PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING
        cable.setsockopt(263, option, 1)
    cable.bind(("eth0", 0x800))

    def change_macs():  # all that IPVS does in direct routing
        while frame := cable.recv(70000):
            if frame[40:44] == socket.inet_aton(address):
                cable.send(frame[:10] + bytes.fromhex((server.mac + director.mac).replace(":", "")) + frame[22:])

    spawn(change_macs)
    serve(server.ns, "server", 80)
    announce(director, address)
    ways = {"a VM": (client.ns, address)} | ({} if CONTROL else {"the outside": ("outside", public)})
    found = {name: bool(until(lambda: call(*way, 80), 6)) for name, way in ways.items()}
    return not found["a VM"], f"is served: {in_words(found)}; {drops(town, 'h0', 'h2')}"


def jumbo_in():
    """All links take 9000 bytes, and the outside pings a floating IP with 8000. Control: the gateway's TUN device is raised by hand."""
    site, guest, _ = jumbo_site()
    public = site.floating(OWNER, guest.port)["floating_ip_address"]
    site.applied()
    if CONTROL:
        sh("ip link set meshgate0 mtu 9000", "g0")
    said = sh(f"ping -c 3 -i 0.3 -W 1 -M do -s 8000 {public} 2>&1", "outside", check=False)
    mtu = site.api.must("GET", f"/networks/{site.public}")["network"]["mtu"]
    return "8008 bytes from" not in said, f"the external network's MTU is {mtu}, and ping says: {said.splitlines()[1]}"


def congestion_marks():
    """A switch of the underlay marks every packet that allows it."""
    town = Town()
    a, b = town.guest("h0"), town.guest("h1")
    came, marked = marks_that_arrive(a.ns, b.ns, b.ip)
    return marked < 40, f"{came} of 50 datagrams came, {marked} with the mark"


def big_tcp():
    """A guest on a veth has BIG TCP. Control: it has not."""
    town = Town()
    a, b = town.guest("h0"), town.guest("h1")
    if not CONTROL:
        allow_big_tcp(a)
    sink(b.ns, 9000)
    took = upload(a.ns, b.ip, 9000, 100)
    return not took or "malformed" in drops(town, "h0"), f"100 MiB took {took or 'over 15'} s; {drops(town, 'h0')}"


play(direct_return, jumbo_in, congestion_marks, big_tcp)
