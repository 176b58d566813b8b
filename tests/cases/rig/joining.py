"""An issuer beside the API server a0, and machines that join with its tokens."""

import json
import os
import pathlib
import shutil
import subprocess

from rig import ops

from cloud import WORK, token
from linux import Incomplete, now, wait_for


class Issuer:
    def __init__(self, cloud):
        self.cloud, self.dir, address = cloud, pathlib.Path(f"{WORK}/issuer"), cloud.nodes["a0"].ip
        (self.dir / "state").mkdir(parents=True)
        (self.dir / "meshgate.env").write_text(
            f"NAME=a0\nADDRESS={address}\nCONTROL=a0={address}\nRELAYS={cloud.addresses(cloud.relays, 9697)}\nPROTECT=10.0.0.0/16\n")
        access = {"api": cloud.environment["MESHGATE_API"].split(","), "ca_file": "ca.pem", "tokens": {"admin": token("admin")}}
        (self.dir / "cluster.json").write_text(json.dumps(access))
        shutil.copy(f"{cloud.nodes['a0'].home}/keys/credentials/ca.pem", self.dir)
        log = pathlib.Path(f"{cloud.logs}/issuer.log")
        line = self._in("a0", f"issuer --address {address} --dir {self.dir} --state-dir {self.dir}/state")
        subprocess.Popen(line, env=cloud.environment, stderr=log.open("w"), stdout=log.open("a"))
        if not wait_for(lambda: "issuing" in log.read_text(), 10):
            raise Incomplete("the issuer did not start: " + log.read_text())

    def _in(self, name, arguments):
        return ["nsenter", f"--net=/run/netns/{name}", f"{self.cloud.bin}/meshgate", *arguments.split()]

    def join(self, name):
        """`meshgate token NAME | ssh NAME meshgate join -`. What systemd would then do is done here."""
        node = self.cloud.nodes[name]
        made = self.cloud.command(f"token {name} --role {node.role} --dir {self.dir}", check=False)
        line = self._in(name, f"join - --files-only --config-dir {node.home}/etc")
        done = made if made.returncode else subprocess.run(line, input=made.stdout, capture_output=True, text=True, timeout=60)
        print(f"{now():7.2f} $ meshgate token {name} | meshgate join -\n        {ops.said(done)}", flush=True)
        if not done.returncode:
            if not os.path.exists(f"{node.home}/keys"):
                os.symlink(f"{node.home}/etc/{node.role}", f"{node.home}/keys")
            self.cloud.stop(name)
            self.cloud.start(name)
        return done


def is_connected(cloud, name):
    status = cloud.status()
    return any(it["name"] == name and it["connected"] for it in status["hosts"] + status["gateways"])
