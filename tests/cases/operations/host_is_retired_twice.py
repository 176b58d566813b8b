#!/usr/bin/env python3
"""A dead host is retired, repaired, and joins again under its name. Later it is retired while it is well.

In the control it was well the first time too.
"""

import time

from rig import tools  # noqa: F401


def case():
    lab = tools.Lab()
    cloud = lab.cloud
    if not tools.CONTROL:
        cloud.stop("h1")
    lab.run("retire h1")
    cloud.stop("h1")
    cloud.join("h1")
    time.sleep(3)
    lab.run("usage")
    began = time.monotonic()
    done = lab.run("retire h1")
    return "did not answer" in done.said, f"after {time.monotonic() - began:.0f} s, {done.said}"


tools.main(case)
