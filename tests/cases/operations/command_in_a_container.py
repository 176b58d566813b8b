#!/usr/bin/env python3
"""The `meshgate` script of a machine with containers, on the stand-in for Docker. Its image has only the program and empty folders."""

import http.server
import json
import os
import pathlib
import shutil
import subprocess

import rig

from linux import Incomplete, sh, spawn

HOME = pathlib.Path("/run/operator")


def install(cloud):
    """Returns a function that runs a line in the operator's folder. Every change is in the sandbox's own mounts."""
    programs = f"{rig.PROJECT}/bin/meshgate {shutil.which('env')} {shutil.which('setpriv')}"
    sh(f"""mkdir -p {HOME} /run/etc/upper /run/etc/work /run/images/scratch /run/path
        mount -t overlay -o lowerdir=/etc,upperdir=/run/etc/upper,workdir=/run/etc/work none /etc
        for folder in /var/lib /var/backups /mnt; do mount -t tmpfs none $folder; done
        rm -rf /etc/meshgate; mkdir -p /etc/meshgate/api; cp -r {cloud.nodes["a0"].home}/keys/store-credentials /etc/meshgate/api
        install {rig.PROJECT}/deploy/container/meshgate {rig.PROJECT}/tests/image/docker /run/path
        mkdir -p /run/images/small/rootfs /var/lib/docker/images; cd /run/images/small/rootfs
        mkdir -p usr/bin proc sys etc tmp mnt run var/backups
        install -t usr/bin {programs}
        cp -L --parents $(ldd {programs} | grep -o '/[^ ]*lib[^ ]*\\.so[^ ]*' | sort -u) .
        ln -s /run/images/small /var/lib/docker/images/localhost_meshgate:current""")
    pathlib.Path("/run/images/small/image.json").write_text(json.dumps({"config": {"Entrypoint": ["meshgate"], "Env": ["PATH=/usr/bin"]}}))
    environment = cloud.environment | {"PATH": f"/run/path:{os.environ['PATH']}", "UNPACKED_IMAGES": "/run/images"}
    environment["STORE"] = f"--store {cloud.addresses(cloud.stores, 2379)} --store-credentials /etc/meshgate/api/store-credentials"

    def run(line):
        streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return subprocess.run(["bash", "-ec", line], cwd=HOME, env=environment, text=True, check=False, **streams)

    return run


def backup():
    """Each name leaves the current folder, and must be saved there or refused with advice. The control's is within it."""
    run = install(rig.World(hosts=1, gateways=1, stores=1).cloud)
    run("ln -s /var/backups linked")
    if (done := run("meshgate backup first $STORE")).returncode:
        raise Incomplete(done.stdout)
    wrong = {}
    for name in ["today"] if rig.CONTROL else ["/var/backups/today", "linked/today", "../today", "/tmp/meshgate-today", "/mnt/today"]:
        done = run(f"meshgate backup {name} $STORE")
        if not ("current folder" in done.stdout if done.returncode else (HOME / name).is_file()):
            wrong[name] = done.stdout.strip()
    return bool(wrong), f"neither saved nor refused: {wrong}"


def token():
    """The import takes OS_TOKEN and OS_CACERT from the operator's shell. The control gives them as flags."""
    run, seen = install(rig.World(tenants=False, hosts=1, gateways=1, stores=1).cloud), []

    class Neutron(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            seen.append(self.headers["X-Auth-Token"])
            self.send_error(401)

    spawn(http.server.ThreadingHTTPServer(("10.0.0.254", 9696), Neutron).serve_forever)
    authority = "/etc/meshgate/api/store-credentials/ca.pem"
    run(f"cp {authority} /var/backups")
    variables, flags = ("", f"--from-token mine --from-cacert {authority}") if rig.CONTROL else ("OS_TOKEN=mine OS_CACERT=/var/backups/ca.pem", "")
    done = run(f"{variables} MESHGATE_CACERT={authority} meshgate import --from http://10.0.0.254:9696 --dry-run {flags}")
    return "mine" not in seen, f"Neutron has had {len(seen)} calls, and the command says: {' '.join(done.stdout.split())[:120]}"


rig.play(backup, token)
