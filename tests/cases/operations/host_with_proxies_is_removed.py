#!/usr/bin/env python3
"""The guide's steps for removing a host, on one that has web proxies. The control removes one that has none."""

import pathlib

from rig import clients as lab
from rig.web import CONTROL, Site, http, pool, rig


def case():
    site = Site(hosts=4, marked="h1 h2")
    network = site.dual(1)
    site.tree(network, http(pool(site.member(network, "h0", "one"))))
    site.cloud.command("proxies 200 h3")
    host = "h3" if CONTROL else "h1"
    guide = pathlib.Path(rig.PROJECT, "docs/operating/machines.md").read_text().split("## Removing a host")[1].split("meshgate retire")[0]
    site.cloud.command(f"evacuate {host}")
    if "meshgate proxies 0" in guide:
        site.cloud.command(f"proxies 0 {host}")
        lab.wait_for(lambda: not site.api.must("GET", f"/ports?binding:host_id={host}")["ports"], 90, 1)
    done = site.cloud.command(f"retire {host}", check=False)
    return bool(done.returncode), f"retire exits with {done.returncode}: {(done.stdout + done.stderr).strip()}"


rig.main(case)
