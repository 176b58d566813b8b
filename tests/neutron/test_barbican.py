"""A listener's key comes from a real Barbican, with the rights of the user who names it."""

import base64
import pathlib
import subprocess
import time
from collections.abc import Iterator
from typing import Any

import pytest
import requests
import services
import webs


@pytest.fixture
def site(keystone: services.Keystone, barbican: str, tmp_path: pathlib.Path) -> Iterator[str]:
    with webs.meshgate(tmp_path, keystone, barbican) as url:
        yield url


def call(user: dict[str, str], method: str, url: str, body: Any = None) -> requests.Response:
    return services.http.request(method, url, json=body, headers={"X-Auth-Token": user["token"]})


def test_only_who_may_read_a_key_has_it_served(keystone: services.Keystone, barbican: str, site: str, tmp_path_factory: pytest.TempPathFactory, tmp_path: pathlib.Path) -> None:
    files, (ann, bob) = tmp_path_factory.mktemp("keys"), (keystone.new_user("member"), keystone.new_user("member"))
    subprocess.run(
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=shop.example -keyout key -out crt && "
        "openssl pkcs12 -export -inkey key -in crt -passout pass: -out p12 && "
        "openssl pkcs12 -export -inkey key -in crt -passout pass:word -out locked",
        shell=True,
        cwd=files,
        check=True,
        capture_output=True,
    )

    def store(name: str) -> str:
        payload = base64.b64encode((files / name).read_bytes()).decode()
        secret = {"payload": payload, "payload_content_type": "application/octet-stream", "payload_content_encoding": "base64"}
        return str(call(ann, "POST", f"{barbican}/v1/secrets", secret).json()["secret_ref"])

    def create(user: dict[str, str], reference: str) -> requests.Response:
        network = services.create(site, user["token"], "network", {})
        subnet = services.create(site, user["token"], "subnet", {"network_id": network, "ip_version": 4, "cidr": "10.0.0.0/24"})
        listener = {"protocol": "TERMINATED_HTTPS", "protocol_port": 443, "default_tls_container_ref": reference}
        return call(user, "POST", f"{site}/load-balancer/v2/lbaas/loadbalancers", {"loadbalancer": {"vip_subnet_id": subnet, "listeners": [listener]}})

    def reaches(status: str, path: str) -> None:
        deadline = time.monotonic() + 60
        while (shown := call(ann, "GET", path).json()["loadbalancer"]["provisioning_status"]) != status:
            assert time.monotonic() < deadline, shown
            time.sleep(0.1)

    bundle = store("p12")
    parts = [{"name": "certificate", "secret_ref": store("crt")}, {"name": "private_key", "secret_ref": store("key")}]
    container = call(ann, "POST", f"{barbican}/v1/containers", {"type": "certificate", "secret_refs": parts}).json()["container_ref"]
    assert call(ann, "PUT", f"{bundle}/acl", {"read": {"users": ["a-friend"]}}).ok
    for reference in (container, bundle):
        made = create(ann, reference)
        assert made.ok, made.text
        path = f"{site}/load-balancer/v2/lbaas/loadbalancers/{made.json()['loadbalancer']['id']}"
        reaches("ACTIVE", path)
        # The server's own account can read it by now.
        assert "does not let it be read" in create(bob, reference).json()["faultstring"]
    assert "a-friend" in call(ann, "GET", f"{bundle}/acl").json()["read"]["users"]
    assert "empty password" in create(ann, store("locked")).json()["faultstring"]

    key = (files / "key").read_text().splitlines()[1:-1]
    traces = [key[8].encode(), base64.b64decode(key[8])]
    on_disk = [it for it in tmp_path.rglob("*") if it.is_file() and any(trace in it.read_bytes() for trace in traces)]
    assert on_disk == []
