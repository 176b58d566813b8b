#!/usr/bin/env python3
"""`meshgate trace` says the opposite of what happens.

inbound:  one of two gateways is rebooting during a restore, and so is out of service for 20 minutes. In the
          control it is back before.
outbound: the gateway that an idle host has used last is dead. In the control the other one is.
migrated: a guest has resumed on the host of its prepared binding. In the control that is activated.
unplugged: a host's device for a provider network is down. In the control it is up.
pulled:   the same device is up, but has no carrier.
"""

import sys
import time

from rig import tools
from rig.tools import CONTROL, OUTSIDE, WORK, Incomplete, Lab, require, send, sh


def verdict(lab, source, target, address=None):
    time.sleep(3)
    ends = f"{getattr(source, 'port', source.ip)} {address or target.ip}"
    traces = [lab.run(f"trace {ends} --udp 7000") for _ in range(3)]
    arrived = len(send(source, target, 10, address, 7000, 0.05))
    if arrived < 10:
        raise Incomplete(f"only {arrived} of 10 datagrams arrive")
    failed = sum(it.returncode != 0 for it in traces)
    return failed, f"10 of 10 datagrams arrive; {failed} of 3 traces fail: {traces[-1].said[-100:]}"


def guest_of(lab):
    return lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")


def beside_a_gateway_that_is_out():
    lab = Lab(hosts=1, gateways=2, hold_down=1200)
    cloud, guest = lab.cloud, guest_of(lab)
    address = lab.floating("red", guest.port)["floating_ip_address"]
    require(lambda: send(OUTSIDE, guest, address=address), "a datagram to the floating IP")
    cloud.backup()
    reboot = cloud.reboot("g0")
    if CONTROL:
        reboot.end()
        lab.well("g0")
    lab.run(f"restore {WORK}/backup --replace --epoch 9 {cloud.store_flags()}")
    reboot.end()
    require(lab.opens, "the epoch opens")
    return lab, guest, address


def inbound():
    lab, guest, address = beside_a_gateway_that_is_out()
    return verdict(lab, OUTSIDE, guest, address)


def outbound():
    lab = Lab(hosts=1, gateways=2)
    guest = guest_of(lab)
    require(lambda: send(guest, OUTSIDE), "a datagram to the outside")
    time.sleep(3)
    used = lab.ask(f"trace {guest.port} {OUTSIDE.ip} --udp 7000")["hops"][-1]["agent"]
    lab.cloud.kill(next(it for it in lab.cloud.gateways if (it == used) != CONTROL))
    return verdict(lab, guest, OUTSIDE)


def migrated():
    lab = Lab()
    guest = guest_of(lab)
    lab.guests.prepare(guest, "h1")
    lab.run("wait")
    lab.guests.resume_on(guest, "h1")
    if CONTROL:
        lab.guests.activate(guest, "h1")
    return verdict(lab, guest, OUTSIDE)


def unplugged(unplug=("ip link set eth1 down", "h0")):
    lab = Lab(hosts=1, cable=["h0"])
    network = lab.provider("red", "172.21.0.0/24", allocation_pools=[{"start": "172.21.0.10", "end": "172.21.0.99"}])
    guest, machine = lab.vm("red", network, "h0"), lab.machine("machine", "172.21.0.200")
    require(lambda: send(guest, machine), "a datagram to the machine")
    if not CONTROL:
        sh(*unplug)
    time.sleep(5)
    trace, arrived = lab.run(f"trace {guest.port} {machine.ip} --udp 7000"), len(send(guest, machine, 10, port=7000))
    drops = [it for it in lab.cloud.health("h0", path="/metrics")[1].splitlines() if "no_physical_network" in it]
    is_blamed = "--physical-network is down" in str(lab.problems())
    return (trace.returncode == 0) != (arrived > 0) or is_blamed == (arrived > 0), (
        f"{arrived} of 10 arrive; the trace ends with {trace.stdout.splitlines()[-1:]}; "
        f"status has the problems {lab.problems()}; the port is {lab.guests.status(guest)}; the host counts {drops}"
    )


def pulled():
    return unplugged(("ip link set to-h0 down", "hubs"))


tools.main(globals()[sys.argv[1]])
