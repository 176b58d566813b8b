#!/usr/bin/env python3
"""The agent takes "in a bridge" to mean "still on Neutron", and libvirt changes that by itself. Real libvirt and QEMU; see hypervisor.py.

Cases: put_back (E2), taken_early (E5).
"""
import fcntl
import socket
import struct
import subprocess
import sys
import time

from rig import connectors
from rig.connectors import Incomplete, rig, wait_for
from rig.hypervisor import Guest, Libvirt

from cloud import SERVER
from linux import inside, open_socket, sh, spawn

NEIGHBOUR = "192.168.0.77"
SIOCBRADDIF = 0x89A2


def fill(neutron):
    public = neutron.make("admin", "network", **{"router:external": True})["id"]
    neutron.make("admin", "subnet", network_id=public, ip_version=4, cidr="198.18.0.0/22", enable_dhcp=False)
    network = neutron.make("red", "network")["id"]
    subnet = neutron.make("red", "subnet", network_id=network, ip_version=4, cidr="192.168.0.0/24")["id"]
    router = neutron.make("red", "router", external_gateway_info={"network_id": public})["id"]
    neutron.call("PUT", f"routers/{router}/add_router_interface", {"subnet_id": subnet})
    device = {"device_id": "0b1f4f4e-5d0c-4a57-9c5e-3f1f6a8f2d10", "device_owner": "compute:nova", "binding:host_id": "h0"}
    return neutron.make("red", "port", network_id=network, fixed_ips=[{"ip_address": "192.168.0.20"}], **device)


def begin(switch_delay=None):
    source = connectors.Source("libvirt", has_control=False)
    world = rig.World(tenants=False, stores=1, hosts=1, gateways=1)
    port = source.change(fill)
    # The old network: a bridge, and a namespace that is its router, its DHCP server and a neighbour.
    sh("ip netns add old")
    sh("ip link add qbr0 up type bridge; ip link add qvb0 up master qbr0 type veth peer eth0 netns old", "h0")
    sh(f"ip link set eth0 up; ip addr add 192.168.0.1/24 dev eth0; ip addr add {NEIGHBOUR}/24 dev eth0; ethtool -K eth0 tx off || true", "old")
    subprocess.Popen(["nsenter", "--net=/run/netns/old", "dnsmasq", "-k", "-C/dev/null", "-p0", "--pid-file=", "--dhcp-leasefile=/run/leases",
                      "--dhcp-range=192.168.0.0,static", f"--dhcp-host={port['mac_address']},192.168.0.20", "--dhcp-option=26,1370"])
    libvirt = Libvirt(world.cloud, "h0")
    if switch_delay:
        spawn(switch, f"tap{port['id'][:11]}", switch_delay)
    guest = Guest(libvirt, "vm", port, bridge=None if switch_delay else "qbr0")
    guest.run()
    def status():
        return world.api.must("GET", f"/ports/{port['id']}")["port"]["status"]
    return source, world, port, libvirt, guest, status


def switch(device, delay):
    """Stands in for ovs-vswitchd, which has the port in its database, and takes the device once it hears of it."""
    news, known = open_socket("h0", socket.SOCK_RAW, socket.AF_NETLINK), set()
    news.bind((0, 1))
    with inside("h0"):
        control = socket.socket()
        while news.recv(65536):
            for index in {index for index, name in socket.if_nameindex() if name == device} - known:
                known.add(index)
                time.sleep(delay)
                try:
                    fcntl.ioctl(control, SIOCBRADDIF, struct.pack("16si20x", b"qbr0", index))
                except OSError:
                    # libvirt first makes a device of that name and deletes it at once.
                    if (index, device) in socket.if_nameindex():
                        raise


def taken_early():
    """A guest that is still on Neutron is hard-rebooted after the import. In the control there was only a dry run.

    As with Nova 34 and Open vSwitch, its TAP is up before it is in the bridge. That lasts 50 ms here, or as an argument such as `6ms` says.
    """
    delay = next((float(it[:-2]) for it in sys.argv if it.endswith("ms")), 50) / 1000
    source, world, _, libvirt, guest, status = begin(delay)
    source.must_import(world.cloud, "--dry-run" * rig.CONTROL)
    time.sleep(3)
    if guest.pings(NEIGHBOUR) < 4:
        raise Incomplete("the old network does not work")
    for count in range(1, 6):
        libvirt.virsh("destroy vm")
        libvirt.virsh("start vm")
        guest.connect()
        guest.run()
        if not guest.pings(NEIGHBOUR, 20):
            return True, f"after hard reboot {count} the guest gets 0 of 20 pings from its neighbour on Neutron, and its port is {status()} in Meshgate"
    return False, f"after {count} hard reboots the guest is still on the old network"


def put_back():
    """A guest is switched over, and libvirtd and then the agent are restarted. In the control only the agent is."""
    source, world, port, libvirt, guest, status = begin()
    def is_bridged():
        return "master qbr0" in sh(f"ip link show {guest.device}", "h0")
    source.must_import(world.cloud)
    sh(f"ip link set {guest.device} nomaster", "h0")  # step 3.1 of the switch-over
    if not wait_for(lambda: status() == "ACTIVE" and guest.pings(SERVER) == 5, 40):
        raise Incomplete("the switch-over did not work")

    down = world.cloud.kill("h0") if "agent_down" in sys.argv else None
    if not rig.CONTROL:
        libvirt.restart()
    time.sleep(3)
    print(f"before the agent restarts: in the bridge: {is_bridged()}, {status()}, {guest.pings(SERVER)} of 5 pings", flush=True)
    def echoes():
        return int(guest.run("grep ^Icmp: /proc/net/snmp | tail -1").split()[1])
    before = echoes()
    sh(f"ip neigh replace 192.168.0.20 lladdr {port['mac_address']} dev eth0; ping -c 5 -i 0.2 -W 1 192.168.0.20", "old", check=False)
    leaked = echoes() - before
    print(f"{leaked} of 5 pings from the old network reached the guest, whose group admits none", flush=True)
    (down or world.cloud.kill("h0")).end()
    works = wait_for(lambda: guest.pings(SERVER) == 5, 30)
    return leaked >= 3 or not works, f"after the agent's restart the guest {'reaches' if works else 'does not reach, for 30 s,'} the outside; its port is {status()}; in the old bridge: {is_bridged()}"


if __name__ == "__main__":
    rig.main(connectors.chosen([put_back, taken_early]))
