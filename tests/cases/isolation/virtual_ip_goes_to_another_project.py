#!/usr/bin/env python3
"""Red's VM on h0 has a pair in the backup. Red then reserves that address with an idle port, which a restore erases while h0 is stale.

Blue then asks for the address. In the control red deletes the port instead. `wire` plays it on a flat network, where a physical machine calls blue.
`unreserved` has neither that port nor a restore, and `heard` leaves h0 its relays. With `admins`, the admin owns the network.
`wide` gives the pair every address. `insecure` turns port security off in place of the pair. `unpaired` removes the pair first, `own` makes the caller on the overlay red's, and `long` watches for 50 s more.
"""

import sys
import time

from rig import tools
from rig.tools import CONTROL, Lab, drain, sh, udp

VIP = "172.20.1.77"


def case():
    is_wire = "wire" in sys.argv
    lab = Lab(cable=("h0", "h1") * is_wire)
    network = (lab.provider if is_wire else lab.network)("admin" if "admins" in sys.argv else "red", "172.20.1.0/24")
    lab.edit("network", network.id, shared=True)
    holder = lab.vm("red", network, "h0")
    rights = {"port_security_enabled": False, "security_groups": []} if "insecure" in sys.argv else {"allowed_address_pairs": [{"ip_address": "0.0.0.0/0" if "wide" in sys.argv else VIP}]}
    lab.edit("port", holder.port, **rights)
    sender = lab.machine("machine", "172.20.1.250") if is_wire else lab.vm("red" if "own" in sys.argv else "green", network, "h0")
    lab.group("blue")
    lab.cloud.backup()
    port = "unreserved" in sys.argv or lab.api.create("red", "port", network_id=network.id, fixed_ips=[{"ip_address": VIP}])
    sh(f"ip addr add {VIP}/32 dev eth0; ping -c 2 -i 0.2 -W 1 -I {VIP} {sender.ip}", holder.ns, check=False)
    lab.run("wait")

    def heard_by(*guests):
        sinks, sock = [udp(it.ns, VIP, 7500) for it in guests], udp(sender.ns)
        for _ in range(30):
            sock.sendto(b"for whoever has that address", (VIP, 7500))
            time.sleep(0.05)
        counts = [len(drain(it)) for it in sinks]
        [it.close() for it in sinks]
        return counts

    print("red's VM hears", heard_by(holder))
    if "unpaired" in sys.argv:
        lab.edit("port", holder.port, allowed_address_pairs=[])
    if "heard" not in sys.argv:
        lab.cloud.deafen("h0", lab.cloud.relays)
    if CONTROL:
        lab.api.must("DELETE", f"/ports/{port['id']}", who="red")
    elif "unreserved" not in sys.argv:
        lab.restore()
    time.sleep(3 * lab.cloud.hold_down)
    made = lab.api.insist("POST", "/ports", {"port": {"project_id": "blue", "network_id": network.id, "fixed_ips": [{"ip_address": VIP}], "security_groups": [lab.group("blue")]}})
    if not made.ok:
        return False, f"blue gets {made.status}: {made.body['NeutronError']['message']}"
    heir = tools.Guest(tools.types.SimpleNamespace(name="blue"), 77, 0)
    heir.port, heir.mac, heir.ip, heir.router_ip = made.body["port"]["id"], made.body["port"]["mac_address"], VIP, "172.20.1.1"
    lab.guests.bind(heir, "h1")
    lab.guests.boot(heir, "h1")
    lab.guests.wait_until_active(heir)
    time.sleep(4)
    first = heard_by(holder, heir)
    if "long" in sys.argv:
        print("red's and blue's VMs, every 2 s:", [heard_by(holder, heir) for _ in range(25)])
    sh("ip neigh flush all", sender.ns)
    sh(f"ip neigh flush all; ping -c 2 -i 0.2 -W 1 -I {VIP} {sender.ip}", holder.ns, check=False)
    second = heard_by(holder, heir)
    return first[0] + second[0], f"blue has {VIP}, and is ACTIVE. Of 30 datagrams for it, red's and blue's VMs got {first}, and after red's VM had spoken {second}"


tools.main(case)
