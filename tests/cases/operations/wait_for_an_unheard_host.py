#!/usr/bin/env python3
"""A host is paused just before a write, and `meshgate wait` follows. The first API server does not reach its relay.

The host stays connected, as the second server sees. In the control nothing is cut.
With `direct`, the first server is asked without the command.
"""

import sys
import time

from rig import tools
from rig.tools import CONTROL, Lab


def case():
    lab = Lab(hosts=1)
    cloud, guest = lab.cloud, lab.vm("red", lab.network("red", "172.20.1.0/24"), "h0")
    if not CONTROL:
        cloud.cut("a0", [cloud.relay_of("h0")])
    time.sleep(5)
    cloud.pause("h0")
    lab.edit("port", guest.port, admin_state_up=False)
    done = lab.run("wait --timeout 1")
    other = lab.api.must("GET", "/meshgate/v1/wait?timeout_ms=200", server="a1")
    lagging = [it["name"] for it in other["stragglers"]]
    if "direct" in sys.argv:
        first = lab.api.must("GET", "/meshgate/v1/wait?timeout_ms=200", server="a0")
        return first["done"] and "h0" in lagging, f"connected without it, as a1 says: {lagging}; a0 says {first}"
    return done.returncode == 0 and "h0" in lagging, f"connected without it, as a1 says: {lagging}; wait: {done.said}"


tools.main(case)
