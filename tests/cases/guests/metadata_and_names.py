#!/usr/bin/env python3
"""Metadata and names, as guests ask for them."""

import subprocess
import uuid

from rig.imports import SWITCH, Incomplete, Lab, dig, now, play, play_nova, rig, serve, sh, wait_for


def name_server(*flags):
    usual = "--no-daemon --conf-file=/dev/null --no-resolv --no-hosts --bind-interfaces --address=/example/192.0.2.7"
    subprocess.Popen(["dnsmasq", *usual.split(), f"--listen-address={SWITCH}", *flags], stderr=subprocess.DEVNULL)


def await_names(guest):
    if not wait_for(lambda: dig(guest, "www.example") == ["192.0.2.7"], 10):
        raise Incomplete("the resolver does not forward")


def large_segments():
    """The device has the network's MTU, as Nova sets it. The guest keeps 1,500. In the control it has the network's."""
    lab = Lab(hosts=1, proxy=True, nova=lambda address: serve(address[1], lambda path, _: (200, "x" * int(path[1:]))))
    subnet = lab.network("red", "172.20.1.0/24")
    port = lab.api.create("red", "port", network_id=subnet["network_id"], device_id=str(uuid.uuid4()))
    guest = lab.guest(lab.edit("port", port["id"], **{"binding:host_id": "h0"}), "h0", is_tap=True)
    sh(f"ip link set eth0 mtu {1370 if rig.CONTROL else 1500}", guest.ns)

    def works(size):
        return len(sh(f"curl -s -m 5 --noproxy '*' http://169.254.169.254/{size}", guest.ns, check=False)) > size

    if not wait_for(lambda: works(100), 10):
        raise Incomplete("the guest gets no metadata at all")
    counts = {size: sum(works(size) for _ in range(3)) for size in (1000, 3000)}
    return counts[3000] < 3, f"of 3 answers each, {counts[1000]} of 1,000 bytes came, and {counts[3000]} of 3,000"


def top_level_name():
    """Another VM of the project is called `dev`. In the control it is called `dev1`."""
    lab = Lab(hosts=1, proxy=True)
    name_server(f"--dns-rr=dev,43,eaaa0802{'ab' * 32}")
    subnet = lab.network("red", "172.20.1.0/24")
    guest = lab.vm("red", subnet, "h0")
    lab.vm("red", subnet, "h0", dns_name="dev1" if rig.CONTROL else "dev")
    await_names(guest)
    answer = dig(guest, "+dnssec dev. DS")
    return not isinstance(answer, list), f"the DS record of the top-level domain dev: {answer}"


def slow_nova():
    """Nova takes 30 s. The guest's TCP gives up after 5 repeats, as Windows' does. In the control, after Linux's 15."""
    lab = Lab(hosts=1, proxy=True, nova=lambda address: play_nova(address, delay=30))
    server = str(uuid.uuid4())
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24"), "h0", device_id=server)
    sh(f"sysctl -qw net.ipv4.tcp_retries2={15 if rig.CONTROL else 5}", guest.ns)
    start, text = now(), sh("curl -sS -m 60 --noproxy '*' http://169.254.169.254/latest 2>&1", guest.ns, check=False)
    return server not in text, f"after {now() - start:.0f} s the guest has: {text.strip()}"


play(large_segments, top_level_name, slow_nova)
