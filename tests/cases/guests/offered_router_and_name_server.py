#!/usr/bin/env python3
"""What leases and router advertisements say. Cases: name_server, router."""
import json
import socket
import struct
import time

from rig.services import IPV6_ON, Incomplete, Lab, drain, main, now, rig, sh, sniffer, take_lease


def name_server():
    """A SLAAC subnet's name server is replaced. The guest keeps each server for its advertised lifetime, as RFC 8106 asks."""
    lab, known = Lab(hosts=1, proxy=True), {}
    old, new = "fd00:1::53", "fd00:1::54"
    network = lab.network("red", "fd00:1::/64", lab.router("red"), ipv6_ra_mode="slaac", ipv6_address_mode="slaac", dns_nameservers=[new if rig.CONTROL else old])
    guest = lab.vm("red", network, "h0")

    def servers_after(seconds):
        end = now() + seconds
        while now() < end:
            time.sleep(0.1)
            for frame, _ in drain(heard):
                options = frame[70:] if frame[12:14] == b"\x86\xdd" and frame[20] == 58 and frame[54] == 134 else b""
                while options:
                    option, options = options[: 8 * options[1]], options[8 * options[1] :]
                    for at in range(8, len(option), 16) if option[0] == 25 else ():
                        known[socket.inet_ntop(socket.AF_INET6, option[at : at + 16])] = now() + struct.unpack_from("!I", option, 4)[0]
        return {server: round(until - now()) for server, until in known.items() if until > now()}

    with sniffer(guest.ns, "eth0") as heard:
        sh(IPV6_ON, guest.ns)
        if not servers_after(5):
            raise Incomplete("no name server was advertised")
        lab.edit("subnet", network.subnet, "red", dns_nameservers=[new])
        left = servers_after(20)
    return list(left) != [new], f"20 s after the subnet's list became [{new}], the guest's name servers and their seconds left are {left}"


def router():
    """A subnet's router is a default route in host_routes. One port withholds the router, and one names its own."""
    lab = Lab(hosts=1, proxy=True)
    by_route = {"gateway_ip": None, "host_routes": [{"destination": "0.0.0.0/0", "nexthop": "172.20.1.1"}]}
    network = lab.network("red", "172.20.1.0/24", allocation_pools=[{"start": "172.20.1.100", "end": "172.20.1.200"}], **({} if rig.CONTROL else by_route))
    got = []
    for value in ("", "172.20.1.9"):
        guest = lab.vm("red", network, "h0", extra_dhcp_opts=[{"opt_name": "router", "opt_value": value}])
        take_lease(guest)
        got.append([it["gateway"] for it in json.loads(sh("ip -j route show default", guest.ns))])
    return got != [[], ["172.20.1.9"]], f"with the port's router empty the guest's default route is by {got[0]}, and with 172.20.1.9 it is by {got[1]}"


main(globals())
