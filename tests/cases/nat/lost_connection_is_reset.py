"""A client whose connection is lost must be told."""


from rig.clients import SERVER, Incomplete, call, play, serve, sh, until
from rig.ordinary import BARE, CONTROL, Town, announce, drops, fates, in_words, let_pass, opened


def evacuated():
    """A server's host dies, and it boots on another. Control: it boots again on its own."""
    town = Town(hosts=3)
    client, server = town.guest("h0"), town.guest("h1")
    ways = {"a VM": (client.ns, server.ip), "the outside": ("outside", town.public_ip(server.port))}
    serve(server.ns, "server", 5432)
    old = {name: opened(*way, 5432) for name, way in ways.items()}
    host = "h1" if CONTROL else town.cloud.kill("h1") and "h2"
    town.guests._remove_device(server, "h1")
    town.guests.bind(server, host)
    town.guests.boot(server, host)
    serve(server.ns, "server", 5432)
    for way in ways.values():
        opened(*way, 5432)
    found = fates(old)
    return "silence" in found.values(), f"new connections work. The old ones, in 20 s: {in_words(found)}; {drops(town, host)}"


def failover():
    """A virtual IP fails over. Control: no port has port security, and only a VM calls."""
    town = Town(hosts=3)
    address, public = town.reserve()
    client = town.guest("h0", **BARE if CONTROL else {})
    first, second = (town.guest(host, **BARE if CONTROL else {"allowed_address_pairs": [{"ip_address": address}]}) for host in ("h1", "h2"))
    for guest in (first, second):
        serve(guest.ns, guest.ns, 5432)
    sh(f"ip addr add {address}/32 dev eth0", first.ns)
    announce(first, address)
    old = {"a VM": opened(client.ns, address, 5432)} | ({} if CONTROL else {"the outside": opened("outside", public, 5432)})
    sh(f"ip addr del {address}/32 dev eth0", first.ns)
    sh(f"ip addr add {address}/32 dev eth0", second.ns)
    announce(second, address)
    if not until(lambda: second.ns in (call(client.ns, address, 5432) or ""), 10):
        raise Incomplete("the address did not fail over")
    found = fates(old)
    return "silence" in found.values(), f"new connections work. The old ones, in 20 s: {in_words(found)}; {drops(town, 'h0', 'h2')}"


def idle():
    """Connections are idle for 3 hours. That between two VMs must go on. That through NAT may get a reset. Control: 1 hour."""
    town = Town()
    client, server = town.guest("h0"), town.guest("h1")
    ways = {"to a VM": server.ip, "by source NAT": SERVER}
    for ns in (server.ns, "outside"):
        serve(ns, ns, 3306)
    old = {name: opened(client.ns, address, 3306) for name, address in ways.items()}
    let_pass(town, 3600 if CONTROL else 3 * 3600)
    for address in ways.values():
        opened(client.ns, address, 3306)
    found = fates(old)
    return found["to a VM"] != "answered" or "silence" in found.values(), f"in 20 s: {in_words(found)}; {drops(town, 'h0', 'h1')}"


play(evacuated, failover, idle)
