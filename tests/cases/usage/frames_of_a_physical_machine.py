#!/usr/bin/env python3
"""What a physical machine's frames add to the bill of a VM on its provider network.

Cases: arp, whose control sends nothing; padding, broadcasts of Ethernet's least length, whose control leaves the padding out.
"""

import socket
import sys
import time

from rig.episodes import Lab
from rig.services import drain, mac_bytes, rig, sh, sniffer

from linux import udp_packet


def case():
    lab = Lab(hosts=1, cable=True)
    guest = lab.open_vm("red", lab.flat("red", "172.20.3.0/24"), "h0")
    machine = lab.machine("machine", "172.20.3.200")
    mac = mac_bytes(sh("ip -br link show eth0", machine.ns).split()[2])
    if sys.argv[1] == "arp":
        ends = mac + socket.inet_aton(machine.ip) + bytes(6) + socket.inet_aton(guest.ip)
        frames = [b"\xff" * 6 + mac + bytes.fromhex("08060001080006040001") + ends] * 100 * (not rig.CONTROL)
    else:
        frame = b"\xff" * 6 + mac + b"\x08\0" + udp_packet(machine.ip, 9, "172.20.3.255", 9, b"x")
        frames = [frame.ljust(0 if rig.CONTROL else 60, b"\0")] * 100
    time.sleep(1)
    before = sum(lab.bill(guest.port))
    with sniffer(machine.ns, "eth0") as cable, sniffer(guest.ns, "eth0") as nic:
        for frame in frames:
            cable.send(frame)
            time.sleep(0.005)
        time.sleep(0.5)
        got = sum(int.from_bytes(it[16:18]) for it, _ in drain(nic) if it[12:14] == b"\x08\0")
    billed = sum(lab.bill(guest.port)) - before
    return billed != got, f"the VM got {got} bytes of IP packets, sent none, and is billed for {billed}"


rig.main(case)
