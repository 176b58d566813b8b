#!/usr/bin/env python3
"""The store is nearly full, and an operator renews a host's certificate with `meshgate enrol`. In the control it has room."""

import time

from rig.tools import CONTROL, WORK, Incomplete, Lab, main


def fill(lab):
    for size in (500, 50, 5):
        while True:
            reply = lab.api.call(
                "POST",
                "/networks?fields=id",
                {
                    "networks": [{"project_id": f"p{next(lab.numbers)}", "name": "n" * 250, "description": "d" * 250}]
                    * size
                },
            )
            if "nearly full" in str(reply.body):
                break
        time.sleep(4)


def case():
    lab = Lab(hosts=1, flags={"store": "--quota-mib 32"})
    for _ in range(0 if CONTROL else 3):
        fill(lab)
    done = lab.run(f"enrol h0 --role host --tunnel {lab.cloud.nodes['h0'].ip}:6081 --out {WORK}/renewed")
    if not CONTROL and not done.returncode and lab.api.call("POST", "/networks", {"network": {}}).ok:
        raise Incomplete("the store has made room")
    return done.returncode, f"enrol says {done.said}"


main(case)
