"""The cloud of udp_members.py, with a middlebox."""

import os

from rig import udp_members
from rig.balancers import Balancer, Server, ask, call, dial, need, now, rig, settle, sh  # noqa: F401
from rig.udp_members import Flow, talk  # noqa: F401


class Lab(udp_members.Lab):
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
