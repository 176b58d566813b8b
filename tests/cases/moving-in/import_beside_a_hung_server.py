#!/usr/bin/env python3
"""The first API server hangs, and the second is well. Both are in --api. In the control the first is dead.

With `later`, that begins while the import reads Neutron.
"""

import sys

from rig.imports import Lab, Neutron, rig


def case():
    lab, faults = Lab(), []

    def fail():
        faults.extend([] if faults else [(lab.cloud.kill if rig.CONTROL else lab.cloud.pause)("a0")])

    class Watched(Neutron):
        def _answer(self, *request):
            fail()
            return super()._answer(*request)

    neutron = Watched(lab)
    if "later" not in sys.argv:
        fail()
    done = neutron.run(must=False)
    return done.returncode, f"the import exits with {done.returncode}: {' '.join((done.stdout + done.stderr).split())}"


rig.main(case)
