#!/usr/bin/env python3
"""What follows from a guest's move, boot or new NIC.

metadata   a port goes from one running guest to another while their host's agent restarts. The control ends the fault first.
partition  the same while the host and one API server are cut off from the rest. The control cuts nothing.
one_way    a VM that forwards for its neighbour is live-migrated. No route leads back by it, so the neighbour only sends. The control moves nothing.
late_answer  a server behind two forwarded ports answers a client after 20,000 others have called. In the control 10,000 have.
"""
import contextlib
import pathlib
import socket
import subprocess
import sys
import time

from rig.nat import CALLER, Lab, need, now, open_socket, rig, sh, wait_for

from cloud import WORK
from guest_services import SECRET, fetch, play_nova, require_sandbox

SWITCH = "10.0.0.254"


def with_metadata():
    lab = Lab(stores=1, gateways=1)
    cloud = lab.cloud
    require_sandbox()
    play_nova((SWITCH, 8775))
    pathlib.Path(WORK, "metadata-secret").write_text(SECRET)
    for node in map(cloud.nodes.get, cloud.apis):
        node.flags = f"--metadata-listen {node.ip}:9698 --nova-metadata-url http://{SWITCH}:8775 --nova-metadata-secret {WORK}/metadata-secret"
    host = cloud.nodes["h0"]
    host.flags = f"--proxy-socket {host.home}/proxy"
    for name in [*cloud.apis, "h0"]:
        cloud.kill(name).end()
        need(wait_for(lambda: cloud.healthy(name), 30), f"{name} did not come back")
    line = f"""nsenter --net=/run/netns/h0 {host.bin}/meshgate proxy --agent-socket {host.home}/proxy --credentials {host.home}/keys/credentials
        --dns-forwarders {SWITCH} --metadata-servers {cloud.addresses(cloud.apis, 9698)}"""
    subprocess.Popen(line.split(), stderr=open(f"{rig.LOGS}/h0-proxy.log", "a"))
    return lab


def server_told(vm, nic, limit=10):
    """The server whose metadata the guest gets by that NIC, or None."""
    end = now() + limit
    while now() < end:
        sock = open_socket(vm.ns, socket.SOCK_STREAM)
        sock.bind((vm.nics[nic].ip, 0))
        if answer := fetch(sock, 6):
            return answer.split()[0]
        time.sleep(0.5)


def nic_changes_guests(begin_fault, ends_fault):
    lab = with_metadata()
    port = lab.port(1)
    old, new = lab.vm("h0", lab.port(), port), lab.vm("h0")
    need([server_told(old, 1), server_told(new, 0)] == [old.uuid, new.uuid], "no metadata at first")
    begin_fault(lab.cloud)
    if rig.CONTROL:
        lab.cloud.heal()
        time.sleep(5)
    old.unplug(port)
    new.plug(port)
    time.sleep(1)
    if ends_fault:
        lab.cloud.heal()
    time.sleep(5)
    names = {old.uuid: "the old guest's", new.uuid: "its own"}
    return lab, port, names.get(told := server_told(new, 1, 40), told)


def metadata():
    lab, port, told = nic_changes_guests(lambda cloud: cloud.kill("h0"), True)
    return told != "its own", f"the port is {lab.status_of(port)}; the metadata that its new guest got by it within 40 s: {told}"


def partition():
    def split(cloud):
        side = ["h0", "a0"]
        for name in side:
            cloud.cut(name, [it for it in cloud.nodes if it not in side])
        cloud.apis.remove("a0")  # Nova is on the other side.

    _, _, told = nic_changes_guests(split, False)
    return told not in ("its own", None), f"the metadata that the port's new guest got by it: {told}"


def one_way():
    lab = Lab(hosts=3, stores=1)
    box, client = lab.vm("h0", lab.port(security_groups=[], port_security_enabled=False)), lab.vm("h1")
    sh(f"sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.{box.nics[0].name}.send_redirects=0", box.ns)
    sh(f"ip route replace default via {box.nics[0].ip} table 10", client.ns)

    def arrives():
        lab.seen.clear()
        client.seen_as("udp", 1)
        return lab.seen

    need(wait_for(arrives, 15), "no datagram leaves by way of the forwarder at first")
    if not rig.CONTROL:
        box.migrate("h2")
    need(box.seen_as("udp", 15), "the forwarder itself has no NAT")
    time.sleep(1)
    works = wait_for(arrives, 30)
    return not works, f"the forwarder's own UDP works; its neighbour's reached the outside within 30 s: {works}; drops {lab.drops('h2')}"


def late_answer():
    lab = Lab(stores=1, gateways=1)
    vm, public = lab.vm("h0"), lab.floating_ip()
    lab.api.must("POST", f"/floatingips/{public['id']}/port_forwardings", {"port_forwarding": {
        "protocol": "udp", "external_port_range": "5000:5001", "internal_port": 5060,
        "internal_port_id": vm.ports[0]["id"], "internal_ip_address": vm.nics[0].ip}}, "red")
    called, server, client = (public["floating_ip_address"], 5001), open_socket(vm.ns), open_socket("outside")
    server.bind(("", 5060))
    need(vm.seen_as("udp", 10), "no NAT at first")
    lab.cloud.command("wait")

    def crowd(ports):
        for port in ports:
            with open_socket("outside") as sock:
                sock.bind((CALLER, port))
                sock.sendto(b"other", called)
            port % 20 or time.sleep(0.005)

    for sock in (server, client):
        sock.settimeout(3)
    client.sendto(b"first", called)
    _, caller = server.recvfrom(99)
    began = now()
    crowd(range(10_000, 20_000 if rig.CONTROL else 30_000))
    need(now() - began < 25, "the crowd took as long as an unanswered flow lasts")
    server.sendto(b"answer", caller)
    source = None
    with contextlib.suppress(TimeoutError):
        source = client.recvfrom(99)[1]
    return source not in (called, None), f"the client called {called}, and the answer came {now() - began:.0f} s later from {source}"


if __name__ == "__main__":
    rig.main(globals()[sys.argv[1]])
