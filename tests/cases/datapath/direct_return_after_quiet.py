"""Direct server return by a director that has port security, with the address pairs that it needs."""

import contextlib
import socket
import time

from rig.clients import OWNER, Incomplete, ask, connect, open_socket, play, serve, sh, spawn, until
from rig.pumps import CONTROL, Town, metrics

BARE = {"port_security_enabled": False, "security_groups": []}


def build(is_secured=not CONTROL):
    town = Town(hosts=3)
    port = town.api.create(OWNER, "port", network_id=town.net.id)
    address, public = port["fixed_ips"][0]["ip_address"], town.floating(OWNER, port["id"])["floating_ip_address"]
    pairs = [{"ip_address": address}, {"ip_address": "0.0.0.0/0"}]
    client = town.guest("h0")
    director = town.guest("h1", **{"allowed_address_pairs": pairs} if is_secured else BARE)
    server = town.guest("h2", allowed_address_pairs=pairs[:1])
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
                with contextlib.suppress(OSError):
                    cable.send(frame[:10] + bytes.fromhex((server.mac + director.mac).replace(":", "")) + frame[22:])

    spawn(change_macs)
    serve(server.ns, "server", 80)
    sh(f"arping -c 2 -U -I eth0 {address}", director.ns, check=False)
    return town, {"a VM": (client.ns, address), "the outside": ("outside", public)}


def opened(ways):
    socks = {name: until(lambda way=way: ask(sock := connect(*way, 80)) and sock, 6) for name, way in ways.items()}
    if not all(socks.values()):
        raise Incomplete(f"not all are served: {socks}")
    return socks


def fate(sock):
    sock.settimeout(6)
    try:
        sock.send(b"?")
        return "answered" if sock.recv(99) else "closed"
    except OSError as error:
        return "silence" if isinstance(error, TimeoutError) else "reset"


def idle():
    """Each client has had an answer, and asks again after 40 s. Control: the director has no port security."""
    town, ways = build()
    socks = opened(ways)
    time.sleep(40)
    found = {name: fate(sock) for name, sock in socks.items()}
    return set(found.values()) != {"answered"}, f"after 40 s: {found}; the director's host: {metrics(town, 'h1')} {metrics(town, 'h1', 'resets_sent')}"


if __name__ == "__main__":
    play(idle)
