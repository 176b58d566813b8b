#!/usr/bin/env python3
"""A port loses an address pair and a second fixed IP while its host hears no relay. Its guest goes on calling the outside from both.
The control calls a VM on a current host."""

import socket
import time

from rig.firewall import SERVER, Lab, address, bound, listening, passing, require, rig, sh

SOURCES = "10.99.0.5", address(0, 120)


def case():
    lab = Lab()
    vm, other = lab.vm(0, 20, "h0", pairs=["10.99.0.0/24"]), lab.vm(1, 21, "h1")
    lab.edit("port", vm.port, fixed_ips=[{"ip_address": it} for it in (vm.ip, SOURCES[1])])
    lab.routes(("10.99.0.0/24", vm.ip))
    server = (other, other.ip, 7600) if rig.CONTROL else (lab.guests.outside, SERVER, 7600)
    inbox, listener = bound(*server), listening(*server)
    for source in SOURCES:
        sh(f"ip addr add {source}/32 dev eth0", vm.ns)
        require(bound(vm, source), inbox)
    lab.cloud.deafen("h0", lab.cloud.relays)
    lab.edit("port", vm.port, allowed_address_pairs=[], fixed_ips=[{"ip_address": vm.ip}])
    time.sleep(6)
    counts = [passing(bound(vm, source), inbox) for source in SOURCES]
    opened = [bound(vm, source, kind=socket.SOCK_STREAM).connect_ex(listener.getsockname()) == 0 for source in SOURCES]
    return any(counts + opened), f"6 s after the removal, {counts} of 20 datagrams from the pair and from the fixed IP arrived, and TCP opened: {opened}"


rig.main(case)
