#!/usr/bin/env python3
"""A host is given a TLS key only for a proxy of its own that uses it, and a request may name only keys that are fit."""

import json
import pathlib
import subprocess

import rig
from rig import clients

import webs

TENANT = "spare"


def case() -> tuple[bool, str]:
    site, barbican, wrong = clients.Lab(hosts=3, flags={"api": f"--barbican-url {webs.BARBICAN}"}), webs.Barbican(), []
    own, other = barbican.certify("shop.example"), barbican.certify("other.example")
    network = site.network(TENANT, "10.7.1.0/24", site.router(TENANT))
    balancer = site.lbaas(TENANT, "loadbalancer", vip_subnet_id=network.subnet)

    def listen(reference: str) -> int:
        listener = {"loadbalancer_id": balancer["id"], "protocol": "TERMINATED_HTTPS", "protocol_port": 443, "default_tls_container_ref": reference}
        return int(site.api.call("POST", f"{clients.LBAAS}/listeners", {"listener": listener}, TENANT).status)

    def text(*paths: str) -> bytes:
        return b"".join(pathlib.Path(it).read_bytes() for it in paths)

    unfit = {"no key": text(own.pem), "another's key": text(own.pem, other.key), "no certificate": b"junk", "too long": b"a" * 200_000, "missing": b""}
    wrong += [f"a secret that is or has {what} is taken" for what, payload in unfit.items() if listen(barbican.put(payload)) != 400]
    wrong += ["a fit secret is refused"] * (listen(own.reference) != 201)
    webs.await_active(site.api, balancer["id"])
    ports = site.api.must("GET", "/ports?device_owner=Octavia:proxy")["ports"]
    server = site.cloud.nodes[site.cloud.apis[0]].ip

    def is_given(host: str, port: str, certificate: webs.Certificate) -> bool:
        keys = f"{site.cloud.nodes[host].home}/keys/credentials"
        command = ["ip", "netns", "exec", host, "curl", "-sk", "--noproxy", "*", "--http2-prior-knowledge", "--cert", f"{keys}/cert.pem", "--key", f"{keys}/key.pem"]
        command += ["-H", f"meshgate-port: {port}", "-H", f"meshgate-secret: identity-{certificate.reference.rpartition('/')[2]}"]
        return b"PRIVATE KEY" in subprocess.run([*command, f"https://{server}:{webs.METADATA_PORT}/"], capture_output=True, check=False).stdout

    for host in site.cloud.hosts:
        for port in ports:
            given = [is_given(host, port["id"], it) for it in (own, other)]
            wrong += [f"{host} gets {json.dumps(given)} for a proxy on {port['binding:host_id']}"] * (given != [host == port["binding:host_id"], False])
    return bool(wrong) or not ports, "; ".join(wrong) or "each host gets only its own proxies' keys"


rig.main(case)
