#!/usr/bin/env python3
"""The first API server misses h1's relay, and the second is cut off from the store. In the control the second is well.

With `just_now`, the second has only just been cut off.
"""

import sys
import time

from rig.tools import CONTROL, Lab, main


def case():
    lab = Lab()
    cloud = lab.cloud
    cloud.command("wait")
    cloud.cut("a0", [cloud.relay_of("h1")])
    is_recent = "just_now" in sys.argv
    time.sleep(5 * is_recent)
    if not CONTROL:
        cloud.cut("a1", cloud.stores)
    time.sleep(5 * (not is_recent))
    done = lab.run("wait --timeout 2")
    has_store = lab.api.call("GET", "/networks", server="a0").ok
    return has_store and "no majority" in done.said, f"the store works: {has_store}; wait says {done.said}"


main(case)
