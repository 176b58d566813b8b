"""OpenStack's own API tests: the 108 of `tempest.api.network` that need neither IPv6 nor an admin."""

import pathlib
import subprocess
import sys
import unittest

import subunit
import testtools
import yaml

# Every other test must pass, and each of these must still be one that does not.
NOT_PASSED = {}

CONFIG = """
[auth]
use_dynamic_credentials = false
test_accounts_file = {folder}/accounts.yaml
default_credentials_domain_name = Default
[identity]
uri_v3 = {url}/identity/v3
ca_certificates_file = {ca_file}
[network]
public_network_id = {public}
[network-feature-enabled]
ipv6 = false
port_security = true
api_extensions = {extensions}
[enforce_scope]
neutron = true
[service_available]
neutron = true
cinder = false
glance = false
horizon = false
nova = false
swift = false
[oslo_concurrency]
lock_path = {folder}/locks
"""


def configure(cluster, folder):
    roles = {"meshgate": "member", "meshgate-reader": "reader", "meshgate-other": "member"}
    accounts = [
        {
            **{
                key: cluster.clouds[cloud]["auth"][key]
                for key in ("username", "password", "project_name")
            },
            "roles": [role],
        }
        for cloud, role in roles.items()
    ]
    (folder / "accounts.yaml").write_text(yaml.safe_dump(accounts))
    extensions = cluster.call("demo", "GET", "extensions")["extensions"]
    config = CONFIG.format(
        folder=folder,
        url=cluster.urls[0],
        ca_file=cluster.ca_file,
        public=cluster.public,
        extensions=",".join(extension["alias"] for extension in extensions),
    )
    (folder / "tempest.conf").write_text(config)


def selection():
    """The tests that need neither an admin nor IPv6."""

    def flatten(suite):
        for test in suite:
            yield from flatten(test) if isinstance(test, unittest.TestSuite) else [test]

    tests = flatten(unittest.TestLoader().discover("tempest.api.network"))
    return {t.id() for t in tests if ".admin." not in t.id() and getattr(t, "_ip_version", 4) == 4}


def short(test):
    return test.split("[")[0].split(".")[-1]


def test_tempest(cluster, tmp_path):
    configure(cluster, tmp_path)
    selected = selection()
    (tmp_path / "tests").write_text("\n".join(sorted(selected)))
    command = [pathlib.Path(sys.executable).with_name("tempest"), "run", "--serial", "--subunit"]
    command += ["--config-file", "tempest.conf", "--load-list", "tests"]
    environment = cluster.environment(HOME=str(tmp_path), PYTHON=sys.executable)
    results = []
    with (tmp_path / "results").open("w+b") as stream:
        subprocess.run(command, cwd=tmp_path, env=environment, stdout=stream, check=False)
        stream.seek(0)
        collector = testtools.StreamToDict(results.append)
        collector.startTestRun()
        subunit.ByteStreamToStreamResult(stream, non_subunit_name="stdout").run(collector)
        collector.stopTestRun()

    passed = selected & {result["id"] for result in results if result["status"] == "success"}
    others = sorted(map(short, selected - passed))
    print(f"\nTempest: {len(passed)} of {len(selected)} passed. The others:")
    for name in others:
        print(f"  {name}: {NOT_PASSED.get(name, 'UNEXPECTED')}")
    failures = [r for r in results if r["status"] == "fail" and short(r["id"]) not in NOT_PASSED]
    assert not failures, "\n".join(r["id"] + r["details"]["traceback"].as_text() for r in failures)
    assert (len(selected), others) == (108, sorted(NOT_PASSED))
