#!/usr/bin/env python3
"""Between two imports, a host of an imported port is retired and joins again. No client edits anything.

In the control that host has no port.
"""

import time

from rig.imports import Lab, Neutron, rig


def case():
    lab = Lab()
    cloud, neutron = lab.cloud, Neutron(lab)
    subnet, group = neutron.subnet("red", "10.1.0"), neutron.group("red")
    neutron.port(subnet, 5, group, "h0" if rig.CONTROL else "h1")
    neutron.run()
    cloud.retire("h1", "--force")
    cloud.stop("h1")
    cloud.join("h1")
    time.sleep(4)
    neutron.port(subnet, 6, group, "h0")
    done = neutron.run(must=False)
    return done.returncode, f"the second import exits with {done.returncode}: {' '.join(done.stdout.split())}"


rig.main(case)
