"""The rig of ../rows, with a middlebox and other programs."""

import os
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "rows"))
import lab as rows  # noqa: E402
from lab import Flow, talk  # noqa: E402,F401
from lb import Balancer, Server, ask, call, dial, need, now, rig, settle, sh  # noqa: E402,F401


class Lab(rows.Lab):
    """MG_PROGRAMS names a folder that stands in for bin/."""

    def __init__(self, **layout):
        super().__init__(**{"stores": 1, "programs": os.environ.get("MG_PROGRAMS"), **layout})

    def open_port(self, guest):
        self.api.must("PUT", f"/ports/{guest.port}", {"port": {"security_groups": [], "port_security_enabled": False}})

    def forward(self, guest):
        off = " ".join(f"net.ipv4.conf.{it}.{key}=0" for it in ("all", "eth0") for key in ("send_redirects", "rp_filter"))
        sh(f"sysctl -qw net.ipv4.ip_forward=1 {off}", guest.ns)

    def route(self, *routes):
        body = {"routes": [{"destination": f"{to}/32", "nexthop": via} for to, via in routes]}
        self.api.must("PUT", f"/routers/{self.red.router}", {"router": body}, "red")
