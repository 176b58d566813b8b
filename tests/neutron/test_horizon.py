"""Horizon's own server, with the requests that its panels' scripts and forms send it. No browser runs those scripts."""

import pytest
import requests
import services

SETTINGS = """
from openstack_dashboard.settings import *
ALLOWED_HOSTS = ["127.0.0.1"]
CACHES = {"default": {"BACKEND": "django.core.cache.backends.locmem.LocMemCache"}}
COMPRESS_ENABLED, COMPRESS_PRECOMPILERS = False, ()
DEFAULT_SERVICE_REGIONS = {"*": "meshgate"}
OPENSTACK_ENDPOINT_TYPE = "publicURL"
"""


class Browser(requests.Session):
    def __init__(self, site):
        super().__init__()
        self.site, self.trust_env = site, False

    def request(self, method, path, **more):
        self.headers["X-CSRFToken"] = self.cookies.get("csrftoken")
        return super().request(method, self.site + path, **more | {"allow_redirects": False})


@pytest.fixture(scope="module")
def log_in(keystone, meshgate, tmp_path_factory):
    folder, address = tmp_path_factory.mktemp("horizon"), services.free_address()
    (folder / "own_settings.py").write_text(f"{SETTINGS}OPENSTACK_KEYSTONE_URL = {keystone.url!r}")
    keystone.register("meshgate", keystone.url, "identity")

    def as_new(role):
        browser, user = Browser(f"http://{address}"), keystone.new_user(role)
        browser.get("/auth/login/")
        form = {"username": user["name"], "password": services.PASSWORD, "region": "default"}
        assert browser.post("/auth/login/", form).status_code == 302
        return browser

    command = services.gunicorn(address, "django.core.wsgi:get_wsgi_application()", 1)
    settings = {"DJANGO_SETTINGS_MODULE": "own_settings", "PYTHONPATH": str(folder)}
    with services.serving(f"http://{address}/auth/login/", folder / "horizon.log", command, **settings):
        yield as_new


def call(browser, method, path, body=None):
    reply = browser.request(method, f"/api/neutron/{path}", json=body, headers={"X-Requested-With": "XMLHttpRequest"})
    assert reply.status_code < 300, f"{method} {path}: {reply.content}"
    return reply.json() if reply.content else None


def test_the_qos_panel_makes_edits_and_deletes_a_policy_and_its_rules(log_in):
    browser = log_in("admin")
    assert browser.get("/project/network_qos/").status_code == 200
    policy = call(browser, "post", "qos_policies/", {"name": "small", "shared": False})["id"]
    assert [it["id"] for it in call(browser, "get", "qos_policies/")["items"]] == [policy]
    for kind, field, first, second in ("bandwidth_limit", "max_kbps", 1000, 2000), ("dscp_marking", "dscp_mark", 8, 46):
        rules = f"qos/policies/{policy}/{kind}_rules/"
        rule = call(browser, "post", rules, {field: first})["id"]
        call(browser, "patch", rules + rule, {field: second})
        assert [it[field] for it in call(browser, "get", f"qos_policies/{policy}/")["rules"]] == [second]
        call(browser, "delete", rules + rule)
    call(browser, "delete", f"qos_policies/{policy}/")
    assert not call(browser, "get", "qos_policies/")["items"]


def test_the_trunk_panel_makes_edits_and_deletes_a_trunk(log_in):
    browser = log_in("member")
    assert browser.get("/project/trunks/").status_code == 200
    network = call(browser, "post", "networks/", {"name": "web"})["id"]
    for name in "parent", "child":
        form = {"network_id": network, "name": name, "admin_state": True, "binding__vnic_type": "normal"}
        assert browser.post(f"/project/networks/{network}/ports/create", form).status_code == 302
    ports = {it["name"]: it["id"] for it in call(browser, "get", "ports/")["items"]}
    trunk = call(browser, "post", "trunks/", {"name": "nic", "port_id": ports["parent"], "sub_ports": []})
    path = f"trunks/{trunk['id']}/"
    subports = [{"port_id": ports["child"], "segmentation_type": "vlan", "segmentation_id": 100}]
    call(browser, "patch", path, [trunk, trunk | {"name": "renamed", "sub_ports": subports}])
    shown = call(browser, "get", path)
    assert (shown["name"], shown["sub_ports"]) == ("renamed", subports)
    call(browser, "delete", path)
    assert not call(browser, "get", "trunks/")["items"]
