#!/usr/bin/env python3
"""A range of public ports leads to one port of a VM. A UDP socket calls one of them, and then the next.

In the control it calls the second from a new socket.
"""

import time

from rig.clients import CALLER, OWNER, Incomplete, Site, call, rig, serve, until


def case():
    site = Site()
    guest, floating = site.guest(site.network(OWNER, "10.7.1.0/24", site.edge), "h0"), site.floating(OWNER)
    serve(guest.ns, "server", 80)
    ends = {"internal_port_id": guest.port, "internal_port": 80, "external_port_range": "8000:8009", "protocol": "udp"}
    site.api.must("POST", f"/floatingips/{floating['id']}/port_forwardings", {"port_forwarding": ends}, OWNER)

    def ask(port, source):
        return call("outside", floating["floating_ip_address"], port, udp=True, source=(CALLER, source), limit=1)

    if not until(lambda: ask(8001, 40000), 10):
        raise Incomplete("the forwarding does not work to begin with")
    ask(8001, 40000)
    began = time.monotonic()
    got = until(lambda: ask(8002, 40000 + rig.CONTROL), 40)
    return not got, f"after {time.monotonic() - began:.0f} s, the second port has answered {got}"


rig.main(case)
