"""Directed episodes for those who try another tenant's things: a thief who seals his own packets, and callers of every endpoint."""

import socket
import struct
import sys
import time

from corners import drain
from episodes import Wiretap
from extremes import files_of, keys_in
from linux import Incomplete, mac_bytes, sniffer, udp_packet
from run import episode
from traffic import ECHO_PORT


def seal(cipher, key, nonce, header, clear):
    """AEGIS-128L, from the parts that tests/tunnel/decode.py has for opening it."""
    xor, c0, c1 = cipher.xor, cipher.C0, cipher.C1
    s = [xor(key, nonce), c1, c0, c1, xor(key, nonce), xor(key, c0), xor(key, c1), xor(key, c0)]

    def update(message):
        added = dict(zip((0, 4), struct.unpack("16s16s", message.ljust(32, b"\0"))))
        s[:] = [cipher.aes_round(s[at - 1], xor(s[at], added.get(at, b""))) for at in range(8)]
        time.sleep(0.001)  # for the traffic's thread

    def both(a, b):
        return bytes(x & y for x, y in zip(a, b))

    for block in [nonce + key] * 10 + [header[at : at + 32] for at in range(0, len(header), 32)]:
        update(block)
    sealed = b""
    for at in range(0, len(clear), 32):
        block, stream = clear[at : at + 32], xor(s[6], s[1], both(s[2], s[3])) + xor(s[2], s[5], both(s[6], s[7]))
        sealed += xor(block, stream[: len(block)])
        update(block)
    last = xor(s[2], struct.pack("<QQ", 8 * len(header), 8 * len(clear)))
    for _ in range(7):
        update(last + last)
    return header + xor(*s[:7]) + sealed


@episode(45)
def thief_seals_packets(run):
    """With the files of a host of one tenant, a thief adds packets to its live session: for another tenant's VM, and in another host's name."""
    cloud, traffic = run.cloud, run.traffic
    sys.path.append(f"{cloud.project}/tests/tunnel")
    import decode as cipher

    own, victim, twin = run.guest("h4"), run.guest("h5", run.red, 200), run.guest("h5", run.green, 200)
    red, green = run.load.teams[0][0], run.load.teams[1][0]
    run.require(series := [traffic.start(source, target, every=0.05) for source, target in ((own, victim), (red, victim), (green, twin))])

    def latest(sender, receiver):
        wiretap, ends = Wiretap(receiver), b"".join(socket.inet_aton(cloud.nodes[name].ip) for name in (sender, receiver))
        while not (found := [f for f in drain(wiretap.sock) if f[26:34] == ends and f[23] == 17 and len(f) > 130 and f[43] & 0xF8 == 0]):
            time.sleep(0.02)
        wiretap.sock.close()
        return found[-1]

    def sender_of(packet):
        return int.from_bytes(packet[14:17] + bytes(2) + packet[17:20], "big")

    reply, of_red, of_green = (latest(*ends)[42:] for ends in (("h5", "h4"), (red.host, "h5"), (green.host, "h5")))
    thief, receiver, tenant = sender_of(latest("h4", "h5")[42:]), sender_of(reply), str(int.from_bytes(reply[24:32], "big"))
    shares, secrets = keys_in(files_of(cloud, "h4"))
    opening = (
        (share, secret) for share in shares for secret in secrets
        if time.sleep(0.002) or cipher.decode(reply, {"agent": thief, "shares": dict.fromkeys("0123", share.hex()), "tenants": {tenant: dict.fromkeys("0123", secret.hex())}})["payload"]
    )
    share, secret = next(opening, (None, None))
    if not share:
        raise Incomplete("a control failed: the thief's files do not open his own packets")
    pair, sequence = cipher.polyval(struct.pack("<QQ", receiver, 1), share), 0

    def reached(changes, secret=secret, flags=0, source=own):
        """Who gets a packet that is the thief's latest, but for those bytes of the header."""
        nonlocal sequence
        ears = {guest.name: sniffer(guest.ns, "eth0") for guest in (victim, twin)}
        for _ in range(2):
            frame = latest("h4", "h5")
            header = bytearray(frame[42:114])
            sequence = max(sequence + 1, int.from_bytes(header[7:14], "big") + 40)
            header[7:14] = sequence.to_bytes(7, "big")
            header[1] |= flags
            for at, changed in changes.items():
                header[at : at + len(changed)] = changed
            nonce = bytes([(sender_of(header) > receiver) << 4 | header[2] & 15]) + header[3:14] + bytes(4)
            clear = mac_bytes(victim.mac) + mac_bytes(source.mac) + b"\x08\x00" + udp_packet(source.ip, 9000, victim.ip, ECHO_PORT, b"stolen")
            Wiretap.send([frame[:42] + seal(cipher, cipher.derive(pair, secret, b"meshgate packet"), nonce, bytes(header), clear)])
        time.sleep(1)
        return [name for name, ear in ears.items() if any(b"stolen" in frame for frame in drain(ear))]

    def control():
        if victim.name not in reached({}):
            raise Incomplete("a control failed: an honest packet that the thief sealed did not arrive")

    control()
    outside = cipher.derive(secret, b"meshgate outside")
    for what, *forgery in (
        ("for another tenant's port", {48: of_green[48:64]}),
        ("between two ports of another tenant", {32: of_green[32:64]}, secret, 0, green),
        ("in another tenant's name", {24: of_green[24:72]}, secret, 0, green),
        ("in another tenant's name, with no tenant's secret", {24: of_green[24:72]}, bytes(16), 0, green),
        ("in the fleet's name", {24: bytes(8) + of_green[32:64]}, bytes(16), 0, green),
        ("from the outside, for another tenant's port", {32: bytes(16) + of_green[48:64]}, outside, 8),
    ):
        run.fact([4, 97], f"a thief's packet {what} reaches that tenant", twin.name in reached(*forgery), False)
    run.fact([97], "those who get a thief's packet in another host's name", reached({14: of_red[14:20], 32: of_red[32:48]}, source=red), [])
    control()
    run.expect([97], "a thief has sealed packets of his own", series[1:], hold=2)


@episode(20, hosts=4)
def every_endpoint(run):
    """Each endpoint is called without a token, by a reader and by another project. Nothing may show or change."""
    api, red, guest = run.api, run.red, run.load.teams[0][0]
    run.load.end("open_and_close_gates", "pass_address_round")
    subnet = api.must("GET", f"/subnets?network_id={red.networks[0]}")["subnets"][0]["id"]
    rule = api.must("GET", f"/security-group-rules?security_group_id={red.group}")["security_group_rules"][0]["id"]
    pool = api.create("red", "subnetpool", name="pool", prefixes=["10.8.0.0/16"])["id"]
    address = api.create("red", "floatingip", floating_network_id=run.guests.public)["id"]
    forward = {"protocol": "udp", "external_port": 80, "internal_port": 80, "internal_port_id": guest.port, "internal_ip_address": guest.ip}
    forwards = f"/floatingips/{address}/port_forwardings"
    forwarding = api.must("POST", forwards, {"port_forwarding": forward}, "red")["port_forwarding"]["id"]
    things = {"network": red.networks[0], "subnet": subnet, "subnetpool": pool, "port": guest.port, "router": red.router,
              "security_group": red.group, "floatingip": address}
    router, port, routes = f"/routers/{red.router}", f"/ports/{guest.port}", {"router": {"routes": [{"destination": "10.9.0.0/16", "nexthop": guest.ip}]}}
    calls = [("GET", f"/security-group-rules/{rule}", None), ("DELETE", f"/security-group-rules/{rule}", None), ("GET", forwards, None),
             ("POST", forwards, {"port_forwarding": forward | {"external_port": 81, "internal_port": 81}}), ("GET", f"{forwards}/{forwarding}", None),
             ("PUT", f"{forwards}/{forwarding}", {"port_forwarding": {"external_port": 82}}), ("DELETE", f"{forwards}/{forwarding}", None),
             ("PUT", f"{router}/remove_router_interface", {"subnet_id": subnet}), ("PUT", f"{router}/add_router_interface", {"port_id": guest.port}),
             ("PUT", f"{router}/add_extraroutes", routes), ("PUT", f"{router}/remove_extraroutes", routes)]
    for kind, thing in things.items():
        path = f"/{kind.replace('_', '-')}s/{thing}"
        calls += [("GET", path, None), ("PUT", path, {kind: {"description": "mine"}}), ("DELETE", path, None), ("GET", f"{path}/tags", None),
                  ("PUT", f"{path}/tags", {"tags": ["mine"]}), ("PUT", f"{path}/tags/mine", None), ("DELETE", f"{path}/tags", None)]
    for_admins = [("GET", f"{port}/bindings", None), ("POST", f"{port}/bindings", {"binding": {"host": "h3"}}), ("PUT", f"{port}/bindings/{guest.host}/activate", None),
                  ("DELETE", f"{port}/bindings/{guest.host}", None), ("PUT", "/quotas/red", {"quota": {"port": 1}}), ("DELETE", "/quotas/red", None)]
    for_operators = [(method, f"/meshgate/v1{path}", body) for method, path, body in (
        ("GET", "/hosts", None), ("GET", "/status", None), ("GET", "/wait", None), ("DELETE", "/hosts/h0?force=true", None),
        ("POST", "/hosts/h0/query", {"query": "counters"}), ("POST", "/hosts", {"hosts": [{"name": "mine", "tunnel": "10.0.9.1:6081", "role": "host"}]}))]
    green = f"/routers/{run.green.router}"
    by_body = [("PUT", f"{green}/add_router_interface", {"subnet_id": subnet}), ("PUT", f"{green}/add_router_interface", {"port_id": guest.port}),
               ("PUT", f"{green}/remove_router_interface", {"subnet_id": subnet}),
               ("PUT", f"/ports/{run.load.teams[1][0].port}", {"port": {"security_groups": [red.group]}}),
               ("POST", "/subnets", {"subnet": {"network_id": run.green.networks[0], "subnetpool_id": pool, "ip_version": 4, "prefixlen": 24}}),
               ("POST", "/security-group-rules", {"security_group_rule": {"security_group_id": red.group, "direction": "ingress"}})]

    def revisions():
        return {made["id"]: made["revision_number"] for kind in (*things, "security_group_rule") for project in ("red", "green")
                for made in api.must("GET", f"/{kind.replace('_', '-')}s?project_id={project}")[f"{kind}s"]}

    before = revisions()
    for promises, who, tried, wanted in (
        ([43], "nobody", calls + for_admins + for_operators, [401]),
        ([43], "watcher", [call for call in calls if call[0] != "GET"] + for_admins + for_operators, [403]),
        ([43], "red", for_admins + for_operators, [403]),
        ([43], "nova", for_operators, [403]),
        ([42], "green", calls + by_body, [404]),
        ([42, 43], "green", for_admins, [403, 404]),
    ):
        for method, path, body in tried:
            run.fact(promises, f"{who}'s {method} {path}", api.call(method, path, body, who).status, *wanted)
    run.fact([34, 43, 44], "resources that those calls made, changed or deleted", len(before.items() ^ revisions().items()), 0)
