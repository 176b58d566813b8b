#!/usr/bin/env python3
"""The first API server hangs, and the second is well. Both are in --api. In the control the first is dead."""


from rig.imports import Lab, Neutron, rig


def case():
    lab = Lab()
    neutron = Neutron(lab)
    (lab.cloud.kill if rig.CONTROL else lab.cloud.pause)("a0")
    done = neutron.run(must=False)
    return done.returncode, f"the import exits with {done.returncode}: {' '.join((done.stdout + done.stderr).split())}"


rig.main(case)
