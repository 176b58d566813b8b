#!/usr/bin/env python3
"""Tokens, joining and renewal; and an import from a stand-in for Neutron."""

import collections
import http.server
import json
import pathlib
import shutil
import socketserver
import subprocess
import time
import uuid

from rig.episodes import OUTSIDE, Lab, judge, part, passes, play
from rig.services import SWITCH, WORK, spawn

from cloud import FAKETIME, token


@part(156, 308, 309)
def joining(lab):
    cloud, home = lab.cloud, pathlib.Path(f"{WORK}/issuer")
    address = cloud.nodes["a0"].ip
    (home / "state").mkdir(parents=True)
    settings = f"NAME=a0 ADDRESS={address} CONTROL=a0={address} RELAYS={cloud.addresses(cloud.relays, 9697)} PROTECT=10.0.0.0/16 "
    (home / "meshgate.env").write_text(settings.replace(" ", "\n"))
    access = {
        "api": cloud.environment["MESHGATE_API"].split(","),
        "ca_file": "ca.pem",
        "tokens": {"admin": token("admin")},
    }
    (home / "cluster.json").write_text(json.dumps(access))
    shutil.copy(f"{cloud.nodes['a0'].home}/keys/credentials/ca.pem", home)

    def start(name, words, days=0):
        clock = f"env LD_PRELOAD={FAKETIME} FAKETIME=+{days}d FAKETIME_DONT_FAKE_MONOTONIC=1"
        line = f"nsenter --net=/run/netns/{name} {clock} {cloud.bin}/meshgate {words}"
        return subprocess.Popen(line.split(), env=cloud.environment, stdout=subprocess.DEVNULL)

    def issuer(days=0):
        process = start("a0", f"issuer --address {address} --dir {home} --state-dir {home}/state", days)
        time.sleep(1)
        return process

    def join(machine, name, key):
        return start(machine, f"join {key} --name {name} --files-only --config-dir {WORK}/{machine}/etc")

    def renews(name, days=0):
        file = pathlib.Path(f"{WORK}/{name}/etc/host/credentials/cert.pem")
        before = file.read_text()
        return [start(name, f"renew --config-dir {WORK}/{name}/etc", days).wait() == 0, file.read_text() != before]

    def files(name):
        return [it for it in pathlib.Path(WORK, name, "etc").rglob("*") if it.is_file()]

    running, key = issuer(), cloud.command(f"token h1 h2 h3 --dir {home}").stdout
    judge(156, "a name that the token lacks", [join("h1", "h9", key).wait() != 0, files("h1")], [True, []])
    judge(156, "h1 joins", join("h1", "h1", key).wait(), 0)
    fleet = lab.run("fleet").stdout
    judge(
        156,
        "h1 again from elsewhere",
        [join("h2", "h1", key).wait() != 0, files("h2"), lab.run("fleet").stdout == fleet],
        [True, [], True],
    )
    racers = [join(it, "h2", key) for it in ("h2", "h3")]
    judge(156, "two race for one name", sorted(it.wait() == 0 for it in racers), [False, True])
    winner, loser = ("h2", "h3") if racers[0].returncode == 0 else ("h3", "h2")
    pathlib.Path(f"{WORK}/h1/keys").symlink_to(f"{WORK}/h1/etc/host")
    cloud.start("h1")
    lab.well("h1")
    guest = lab.open_vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h1")
    judge(308, "a VM on a host that has joined", len(passes(guest, OUTSIDE)), 3)
    judge(309, "a renewal", [renews("h1"), renews(winner)], [[True, True]] * 2)
    cloud.retire("h2", "--force")
    judge(309, "a retired host's", renews(winner), [False, False])
    judge(156, "a retired name", join(loser, "h2", key).wait() != 0, True)
    running.kill()
    judge(
        309,
        "without an issuer",
        [renews("h1"), len(passes(guest, OUTSIDE)), lab.run("status").returncode],
        [[False, False], 3, 0],
    )
    running = issuer(400)
    judge(309, "an expired one's", renews("h1", 400), [False, False])
    judge(156, "an expired token", join(loser, "h3", key).wait() != 0, True)
    running.kill()


@part(157, 311)
def importing(lab):
    lists = collections.defaultdict(list)
    known = "quotas subnetpools networks security-groups rbac-policies subnets security-group-rules routers ports floatingips"

    class Neutron(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            path = self.path.split("?")[0].removeprefix("/v2.0/")
            body = json.dumps({path.rsplit("/", 1)[-1].replace("-", "_"): lists[path]}).encode()
            self.send_response_only(200 if path in known.split() else 404)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    def add(path, **attributes):
        lists[path].append(row := {"id": str(uuid.uuid4()), "project_id": "shop"} | attributes)
        return row

    def line(flags=""):
        return f"import --from http://{SWITCH}:19696 --from-token any {flags}"

    def ports():
        return digest(lab.api.must("GET", "/ports?project_id=shop")["ports"])

    def digest(rows):
        return {(it["id"], it["mac_address"], it["fixed_ips"][0]["ip_address"]) for it in rows}

    spawn(socketserver.ThreadingTCPServer((SWITCH, 19696), Neutron).serve_forever)
    network, group = add("networks", name="web"), add("security-groups", name="default")
    subnet = add("subnets", network_id=network["id"], cidr="172.20.0.0/16", ip_version=4, gateway_ip="172.20.0.1")
    for n in range(256, 9256):
        fixed = [{"subnet_id": subnet["id"], "ip_address": f"172.20.{n >> 8}.{n & 255}"}]
        port = add(
            "ports",
            network_id=network["id"],
            mac_address=f"fa:16:3e:77:{n >> 8:02x}:{n & 255:02x}",
            fixed_ips=fixed,
            security_groups=[group["id"]],
        )
    port["binding:vnic_type"] = "direct"
    done = lab.run(line())
    judge(
        311,
        "a loss holds the project back",
        [done.returncode != 0, "vnic_type" in done.stdout, len(ports())],
        [True, True, 0],
    )
    del port["binding:vnic_type"]
    process = subprocess.Popen(
        [f"{lab.cloud.bin}/meshgate", *line().split()], env=lab.cloud.environment, stdout=subprocess.DEVNULL
    )
    while process.poll() is None and not lab.api.call("GET", f"/networks/{network['id']}").ok:
        pass
    process.kill()
    lab.restart(*lab.cloud.apis)
    print("interrupted with", len(ports()), "ports")
    for turn in ("finishes an interrupted one", "is repeated"):
        judge(311, f"a run {turn}", [lab.run(line()).returncode, ports() == digest(lists["ports"])], [0, True])
    judge(157, "ids, MACs and addresses", ports() == digest(lists["ports"]), True)
    own = lab.api.create("admin", "port", network_id=network["id"])["id"]
    lab.run("import --undo --overwrite")
    judge(311, "an undo spares a port that was made here", lab.status_of("GET", f"/ports/{own}", who="admin"), 200)
    lab.api.must("DELETE", f"/ports/{own}")
    judge(157, "an undo", [lab.run("import --undo").returncode, len(ports())], [0, 0])


play(lambda: Lab(hosts=4, later=("h1", "h2", "h3")))
