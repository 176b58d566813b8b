"""QoS limits, counts of traffic, the log of addresses and firewall logs, through restarts, moves and an outage."""

import pathlib
import time

from cloud import OTHER_SERVER
from corners import drain
from limits import barred, call_out, established, heals, restart, store_outage
from linux import SO_RCVBUFFORCE, now, open_socket, sniffer
from run import episode
from segments import repeating
from traffic import CLOSED_PORT

LIMITED, MARKED, COUNTED, WHOIS, LOGGED = 185, 186, 195, 196, 197
KBPS, LENGTH, DSCP, PORT = 800, 1250, 26, 8900


def sink_at(place, address, port=PORT):
    sink = open_socket(place.ns)
    sink.setsockopt(1, SO_RCVBUFFORCE, 32 << 20)
    sink.bind((address, port))
    sink.setblocking(False)
    return sink


@episode(55, hosts=7)
def qos_limits(run):
    """One guest sends, and one is sent, five times its limit. Their twins in another tenant have none."""
    api, guests = run.api, run.guests
    sender, receiver, free = (run.guest("h4", tenant, number) for tenant, number in ((run.red, 230), (run.red, 231), (run.green, 230)))
    peers = {tenant: run.guest("h5", tenant, 232) for tenant in (run.red, run.green)}
    for guest, direction in ((sender, "egress"), (receiver, "ingress")):
        policy = api.must("POST", "/qos/policies", {"policy": {"name": direction, "shared": True}})["policy"]["id"]
        api.must("POST", f"/qos/policies/{policy}/bandwidth_limit_rules", {"bandwidth_limit_rule": {"max_kbps": KBPS, "direction": direction}})
        api.must("POST", f"/qos/policies/{policy}/dscp_marking_rules", {"dscp_marking_rule": {"dscp_mark": DSCP}})
        api.must("PUT", f"/ports/{guest.port}", {"port": {"qos_policy_id": policy}}, "red")
    for tenant in peers:
        api.create(tenant.name, "security_group_rule", security_group_id=tenant.group, direction="egress", protocol="udp",
                   port_range_min=PORT, port_range_max=PORT)
    streams = [(sender, peers[run.red]), (peers[run.red], receiver), (free, peers[run.green])]
    ends = [(open_socket(source.ns), sink_at(target, target.ip)) for source, target in streams]

    def send():
        for sock, sink in ends * 4:
            sock.sendto(bytes(LENGTH - 28), sink.getsockname())

    def limits_hold(why):
        time.sleep(1.5)
        began = now()
        for _, sink in ends:
            drain(sink)
        with sniffer(peers[run.red].ns, "eth0") as heard:
            time.sleep(2)
            marks = {frame[15] >> 2 for frame in drain(heard) if len(frame) == 14 + LENGTH}
        counts = [len(drain(sink)) for _, sink in ends]
        out, into, unlimited = (count * LENGTH * 8 / 1000 / (now() - began) / KBPS for count in counts)
        for what, share in (("sends", out), ("is sent", into)):
            run.fact([LIMITED], f"what a guest {what} is 90 to 105% of its limit, {why}", 0.9 < share < 1.05 or round(share, 2), True)
        run.fact([LIMITED], f"another tenant's twin sends over twice that limit, {why}", unlimited > 2, True)
        run.fact([MARKED], f"the DSCP marks that a peer sees, {why}", sorted(marks), [DSCP])

    run.applied()
    with repeating(send, 0.01):
        limits_hold("with no fault")
        for guest in (sender, receiver):
            guests.move(guest, "h5", "bound first")
            guests.prepare(guest, "h6")
        limits_hold("after a move to its peer's host")
        with store_outage(run):
            for guest in (sender, receiver):
                guests.resume_on(guest, "h6")
            limits_hold("after a move without the store")
            restart(run, "h5", "h6")
            limits_hold("after a restart without the store")
    for guest in (sender, receiver):
        guests.activate(guest, "h6")


@episode(45)
def usage_and_logs(run):
    """A guest sends a known number of bytes between restarts, a move and an outage. Its port is then deleted."""
    api, cloud = run.api, run.cloud
    for node in map(cloud.nodes.get, cloud.apis):
        node.flags = f"--dir {node.disk}"
    restart(run, *cloud.apis)
    heals(run)
    guest, peer, sink = run.guest("h4"), run.guest("h5"), sink_at(run.outside, OTHER_SERVER, 7900)
    run.traffic.stop(*established(run, call_out(run, peer)))
    for server in cloud.apis:
        api.call("GET", "/meshgate/v1/usage", server=server)
    sock, sent = open_socket(guest.ns), 0

    def is_counted(why, count=100):
        nonlocal sent
        time.sleep(1)
        for _ in range(count):
            sent += sock.sendto(bytes(472), sink.getsockname()) + 28
            time.sleep(0.002)
        time.sleep(0.5)
        for server in cloud.apis:
            rows = api.must("GET", f"/meshgate/v1/usage?by=port&port={guest.port}", server=server)["rows"]
            billed = [sum(it[side][way] for it in rows) for side, way in (("outside", "sent_bytes"), ("inside", "received_bytes"))]
            run.fact([COUNTED], f"the bytes out and in that {server} bills, {why}", billed, [sent, 0])

    is_counted("with no fault")
    address, port = sink.recvfrom(1)[1]
    restart(run, "h4", "a0")
    heals(run)
    is_counted("after an agent and an API server restarted")
    run.guests.move(guest, "h5", "prepared")
    is_counted("after a move")
    api.must("POST", "/log/logs", {"log": {"resource_type": "security_group", "target_id": guest.port, "event": "DROP", "project_id": "red"}})
    with store_outage(run):
        restart(run, "h5")
        with barred(run, [12], peer, guest, port=CLOSED_PORT):
            is_counted("without the store, under calls that its firewall drops")
    lines = [it for it in pathlib.Path(f"{run.out}/h5.log").read_text().splitlines() if " firewall " in it]
    words = ('event="DROP"', f"port={guest.port}", f"source={peer.ip}", f"destination_port={CLOSED_PORT}")
    are_right = sorted({all(word in line for word in words) for line in lines})
    run.fact([LOGGED], "a firewall log has those calls and nothing else, after a restart without the store", are_right, [True])
    heals(run)
    when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    api.must("DELETE", f"/ports/{guest.port}")
    is_counted("after its port was deleted", 0)
    holders = cloud.command(f"whois {address}:{port} --at {when} --json", check=False).stdout
    run.fact([WHOIS], "`whois` names the deleted port, and its neighbour", [it.port in holders for it in (guest, peer)], [True, False])
