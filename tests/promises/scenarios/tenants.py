"""Tenants that are alike in every address and MAC, and their Linux guests."""

import itertools
import socket
import struct
import time
from contextlib import suppress

from .machines import Namespace

SUBNET = "192.168.0"
ECHO_PORT = 7000
_SERIALS = itertools.count()


class Tenant:
    def __init__(self, lab, name, open_to_all=True):
        self.lab, self.name, self.api, self.vms = lab, name, lab.client(name), []
        self.network = self.api.create("network")["id"]
        cidr = f"{SUBNET}.0/24"
        subnet = self.api.create("subnet", network_id=self.network, cidr=cidr, ip_version=4)["id"]
        router = self.api.create("router", external_gateway_info={"network_id": lab.public})
        self.router = router["id"]
        self.address = router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]
        self.write("PUT", f"routers/{self.router}/add_router_interface", {"subnet_id": subnet})
        self.group = self.api.create("security_group", name="guests")["id"]
        for protocol in ("tcp", "udp") if open_to_all else ():
            self.allow(protocol, ECHO_PORT)

    def write(self, method, path, body=None):
        return self.api.must("setup", None, method, path, body)

    def allow(self, protocol, first, last=None, source="0.0.0.0/0"):
        """Returns the rule's path."""
        rule = self.api.create(
            "security_group_rule",
            security_group_id=self.group,
            direction="ingress",
            protocol=protocol,
            port_range_min=first,
            port_range_max=last or first,
            remote_ip_prefix=source,
        )
        return f"security-group-rules/{rule['id']}"

    def boot(self, host):
        guest = Guest(self, len(self.vms), host)
        self.vms.append(guest)
        self.lab.guests.append(guest)
        guest.power_on(host)
        guest.wait_until_active()
        return guest


class Guest:
    """Its NIC is a bridge with a cable to one host at a time, so that it can move as it runs."""

    def __init__(self, tenant, number, host):
        self.tenant, self.name, self.machine = tenant, f"{tenant.name}/{number}", host
        self.address, self.mac = f"{SUBNET}.{10 + number}", f"fa:16:3e:00:00:{number:02x}"
        self.port = tenant.api.create(
            "port",
            network_id=tenant.network,
            mac_address=self.mac,
            fixed_ips=[{"ip_address": self.address}],
            security_groups=[tenant.group],
            **{"binding:host_id": host.name},
        )["id"]
        self.namespace, self.floating, self._cables = None, None, {}
        self._run = None  # The hypervisor's process that has its memory, or had it last.
        self.running = False

    def socket(self, *args):
        return self.namespace.socket(*args)

    def power_on(self, host):
        self.namespace, self.machine = Namespace(f"guest-{next(_SERIALS)}"), host
        self.running, self._run = True, None
        self.plug(host)
        self._run = self._cables[host]
        self.namespace.ip(
            f"link add eth0 address {self.mac} mtu 1370 up type bridge mcast_snooping 0",
            # This port keeps the NIC's carrier, and so its ARP cache, between two cables.
            "link add keep master eth0 up type veth peer name kept",
            "link set kept up arp off",
            f"link set {host.name} master eth0",
            "link set eth0 mtu 1370",
            f"address add {self.address}/24 dev eth0",
            f"route add default via {SUBNET}.1",
        )
        # Else the guest's next ARP request, and not Meshgate, would decide when it can talk.
        self.namespace.sysctl("ipv4/neigh/eth0/retrans_time_ms", 100)
        self.namespace.sysctl("ipv4/neigh/eth0/mcast_solicit", 1000)
        self.tenant.lab.probes.watch(self)
        self.tenant.lab.probes.serve(self, self.address, ECHO_PORT)

    def ask_for_lease(self):
        """Repeats a DHCP DISCOVER until it is answered, or for 3 s."""
        with self.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
            client.bind(("", 68))
            client.settimeout(0.02)
            for _ in range(150):
                self._broadcast(0x0800, _discover(self._mac_bytes()))
                with suppress(TimeoutError):
                    return client.recv(1500)
        return None

    def power_off(self):
        self.running = False
        self.tenant.lab.probes.stop_all(self)
        for host in list(self._cables):
            self.unplug(host)

    def plug(self, host):
        """Starts a process that awaits the guest on a host, and makes the port's device."""
        if host in self._cables and self._cables[host].parent is not self._run:
            self.unplug(host)
        if host not in self._cables:
            self._cables[host] = host.start_run(f"tap{self.port[:11]}", self._run)
            peer = f"peer name {host.name} netns {self.namespace.name}"
            host.ip(f"link add tap{self.port[:11]} up type veth {peer}")
            self.namespace.ip(f"link set {host.name} up arp off")

    def unplug(self, host):
        if host in self._cables:
            host.ip(f"link delete tap{self.port[:11]}")
            self._cables.pop(host).end()

    def resume_on(self, host):
        """The end of a live migration."""
        self.plug(host)
        self._switch_to(host, "resumes on")

    def can_fall_back(self, host):
        return host in self._cables and self._cables[host] is self._run.parent

    def fall_back_to(self, host):
        """It goes on in its last migration's source. Unlike QEMU's guest, it forgets nothing."""
        failed = self.machine
        self._switch_to(host, "falls back to")
        self.unplug(failed)

    def _switch_to(self, host, how):
        self.tenant.lab.note(f"{self.name} {how} {host.name}")
        self.namespace.ip(
            f"link set {self.machine.name} nomaster", f"link set {host.name} master eth0"
        )
        self.machine, self._run = host, self._cables[host]
        self.announce()

    def announce(self):
        """QEMU's RARPs, which its `announce-self` command also sends for a guest that stays."""
        mac = self._mac_bytes()
        rarp = struct.pack("!HHBBH6s4x6s4x18x", 1, 0x0800, 6, 4, 3, mac, mac)
        for pause in (0.05, 0.1, 0):
            self._broadcast(0x8035, rarp)
            time.sleep(pause)

    def bind(self, host):
        self._write("PUT", "", {"port": {"binding:host_id": host.name}}, f"bound to {host.name}")

    def prepare(self, host):
        self._write("POST", "/bindings", {"binding": {"host": host.name}}, f"may go to {host.name}")
        self.plug(host)

    def activate(self, host):
        self._write("PUT", f"/bindings/{host.name}/activate", None, f"is active on {host.name}")

    def unbind(self, host):
        self._write("DELETE", f"/bindings/{host.name}", None, f"has no binding on {host.name}")

    def claim(self, address=None):
        """Asks for a floating IP. Returns whether it was granted."""
        fields = {"project_id": self.tenant.name, "port_id": self.port}
        fields["floating_network_id"] = self.tenant.lab.public
        if address:
            fields["floating_ip_address"] = address
        answer = self.tenant.api.settle(
            "claim", address, "POST", "floatingips", {"floatingip": fields}
        )
        if answer.status == 201:
            self._floating_id = answer.body["floatingip"]["id"]
            self.floating = answer.body["floatingip"]["floating_ip_address"]
        return answer.status == 201

    def release(self):
        self.tenant.write("DELETE", f"floatingips/{self._floating_id}")
        self.floating = None

    def wait_until_active(self):
        """Returns when the port was first seen ACTIVE."""
        give_up = time.time() + 30
        while time.time() < give_up:
            answer = self.tenant.api.once("look", None, "GET", f"ports/{self.port}")
            if answer.status == 200 and answer.body["port"]["status"] == "ACTIVE":
                return time.time()
            time.sleep(0.05)
        raise TimeoutError(f"{self.name} did not turn ACTIVE")

    def _write(self, method, path, body, result):
        self.tenant.write(method, f"ports/{self.port}{path}", body)
        self.tenant.lab.note(f"{self.name} {result}")

    def _mac_bytes(self):
        return bytes.fromhex(self.mac.replace(":", ""))

    def _broadcast(self, ether_type, payload):
        with self.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as wire:
            wire.sendto(payload, ("eth0", ether_type, 0, 0, b"\xff" * 6))


def _discover(mac):
    options = bytes([99, 130, 83, 99, 53, 1, 1, 255]).ljust(64, b"\0")
    bootp = struct.pack("!BBBBI20x16s192x", 1, 1, 6, 0, 1, mac) + options
    udp = struct.pack("!HHHH", 68, 67, 8 + len(bootp), 0) + bootp
    return ipv4("0.0.0.0", "255.255.255.255", socket.IPPROTO_UDP, udp)


def checksum(data):
    return (0xFFFF - int.from_bytes(data, "big") % 0xFFFF).to_bytes(2, "big")


def ipv4(source, destination, protocol, payload, identification=0, fragment=0):
    head = struct.pack(
        "!BBHHHBB", 0x45, 0, 20 + len(payload), identification, fragment, 64, protocol
    )
    addresses = socket.inet_aton(source) + socket.inet_aton(destination)
    return head + checksum(head + addresses) + addresses + payload
