#!/usr/bin/env python3
"""One host is off, and the second API server hangs. In the control no host is off."""

import time

from rig.imports import Lab, now, rig


def case():
    cloud = Lab().cloud
    if not rig.CONTROL:
        cloud.stop("h1")
    time.sleep(3)
    cloud.pause("a1")
    began = now()
    code = cloud.command("wait --timeout 1", check=False).returncode
    took = now() - began
    return took > 3, f"`wait --timeout 1` exits with {code} after {took:.1f} s"


rig.main(case)
