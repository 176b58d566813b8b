"""Times `meshgate import` from a real Neutron: .venv/neutron/bin/python tests/neutron/time_import.py [PROJECTS]

Neutron's API would take hours to make 90,000 ports. So it makes one project of 30, whose rows are then copied.
"""

import ipaddress
import pathlib
import re
import sqlite3
import subprocess
import sys
import tempfile
import time
import uuid

import services
from services import BIN, create, http

PORTS = 30
ID = re.compile(r"[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{32}")
FIRST_PUBLIC = ipaddress.ip_address("198.18.1.0")


def rows_of(database):
    tables = [name for (name,) in database.execute("select name from sqlite_master where type = 'table'")]
    return {table: set(database.execute(f'select * from "{table}"')) for table in tables}


def make_project(url, keystone):
    token, admin = keystone.new_user("member")["token"], {"X-Auth-Token": keystone.admin}
    public = http.get(f"{url}/v2.0/networks", headers=admin).json()["networks"][0]["id"]
    network = create(url, token, "network", {})
    subnet = create(url, token, "subnet", {"network_id": network, "ip_version": 4, "cidr": "10.0.0.0/24"})
    gateway = {"network_id": public, "external_fixed_ips": [{"ip_address": str(FIRST_PUBLIC)}]}
    router = create(url, token, "router", {"external_gateway_info": gateway})
    assert http.put(f"{url}/v2.0/routers/{router}/add_router_interface", json={"subnet_id": subnet}, headers=admin).ok
    for number in range(PORTS):
        port = create(url, token, "port", {"network_id": network, "dns_name": f"vm-{number}"})
        novas = {
            "binding:host_id": f"host-{number % 2}",
            "device_owner": "compute:nova",
            "device_id": str(uuid.uuid4()),
        }
        assert http.put(f"{url}/v2.0/ports/{port}", json={"port": novas}, headers=admin).ok


def copy_project(database, before, copies):
    """Repeats the rows that are not in `before`, each time with other ids, MACs, hosts and public address."""
    added = {table: rows - before[table] for table, rows in rows_of(database).items() if "_allocations" not in table}
    own = set(ID.findall(str(added))) - set(ID.findall(str(before)))
    macs = re.findall(r"fa:16:3e[0-9a-f:]{9}", str(added))
    columns = {table: [it[1] for it in database.execute(f'pragma table_info("{table}")')] for table in added}
    for number in range(1, copies + 1):
        new = {old: str(uuid.uuid4()) if "-" in old else uuid.uuid4().hex for old in own}
        new |= {mac: f"fa:{number // 256:02x}:{number % 256:02x}{mac[8:]}" for mac in macs}
        new[str(FIRST_PUBLIC)] = str(FIRST_PUBLIC + number)
        new |= {f"host-{it}": f"far-{(2 * number + it) % 4000}" for it in range(2)}
        for table, rows in added.items():
            counters = {"standard_attr_id", "segmentation_id", "id" if table == "standardattributes" else ""}
            for row in rows:
                pairs = zip(columns[table], row, strict=True)
                values = [it + 1000 * number if name in counters else new.get(it, it) for name, it in pairs]
                database.execute(f'insert into "{table}" values ({",".join("?" * len(row))})', values)
    database.execute("analyze")
    database.commit()


def main(folder, projects):
    with services.keystone(folder) as keystone, services.neutron(folder, keystone) as neutron:
        database = sqlite3.connect(folder / "neutron.db")
        before = rows_of(database)
        make_project(neutron, keystone)
        copy_project(database, before, projects - 1)
        with services.meshgate(folder / "cloud", keystone) as url:
            operator = {"X-Auth-Token": keystone.new_user("meshgate_operator")["token"]}
            public = http.get(f"{url}/v2.0/networks", headers=operator).json()["networks"][0]["id"]
            assert http.delete(f"{url}/v2.0/networks/{public}", headers=operator).ok
            # These hosts have no agents.
            far = [
                {"name": f"far-{it}", "role": "host", "tunnel": f"127.254.{it // 250}.{it % 250 + 1}:6081"}
                for it in range(4000)
            ]
            assert http.post(f"{url}/meshgate/v1/hosts", json={"hosts": far}, headers=operator).ok
            command = [BIN / "meshgate", "import", "--dir", folder / "cloud", "--api", url]
            began = time.monotonic()
            subprocess.run([*command, "--from", neutron, "--from-token", keystone.admin], check=True)
            seconds = time.monotonic() - began
            ports = http.get(f"{url}/v2.0/ports?device_owner=compute:nova&fields=id", headers=operator).json()["ports"]
            assert len(ports) == projects * PORTS
            print(f"{len(ports)} VMs' ports in {seconds:.0f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as made:
        main(pathlib.Path(made), int(sys.argv[1]) if sys.argv[1:] else 3000)
