#!/usr/bin/env python3
"""A host is retired while the billing server, which is in --api, restarts. In the control it is back before."""

import time

from rig import tools


def case():
    lab = tools.Lab()
    network = lab.network("red", "172.20.1.0/24")
    sink, source = lab.vm("red", network, "h0"), lab.vm("red", network, "h1")
    lab.run("usage")
    sent = 1000 * len(tools.send(source, sink))
    lab.guests.move(source, "h0", "prepared")
    down = lab.cloud.kill("a0")
    if tools.CONTROL:
        down.end()
        lab.well("a0")
    done = lab.run("retire h1")
    down.end()
    lab.well("a0")
    time.sleep(2)
    bills = [lab.api.must("GET", "/meshgate/v1/usage", server=it) for it in lab.cloud.apis]
    totals = [sum(row["inside"]["sent_bytes"] for row in it["rows"]) for it in bills]
    is_unsaid = not done.returncode and "lost" not in done.said
    return totals[0] < sent and is_unsaid, f"of {sent} bytes the ledgers have {totals}; retire said {done.said}"


tools.main(case)
