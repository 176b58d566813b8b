"""All network API tests of Tempest and of neutron-tempest-plugin, with an admin and with `ipv6 = true`."""

import collections
import os
import re
import subprocess
import sys

import pytest
import services
import subunit
import testtools

SUITES = r"^(tempest\.api\.network|neutron_tempest_plugin\.api)\."
NEEDS_POOL = "test_auto_allocated_topology"

# Why a test may fail: a pattern for its name and its traceback. The first that fits counts.
CAUSES = {
    "minimum bandwidth": r"guarantees none",
    "a member's access_as_external policy": r"Making a network external is disallowed",
    "a router that is not distributed, or not highly available": r"Every router is distributed|keeps_ha_network",
}


@pytest.fixture
def meshgate(keystone, tmp_path_factory):
    """The tests of trunks take it that the operator gives overlays a smaller MTU than VLANs."""
    with services.meshgate(tmp_path_factory.mktemp("meshgate"), keystone, "--overlay-mtu", "1320") as url:
        yield url


def run(keystone, meshgate, folder, suites=SUITES, options=""):
    def get(path):
        return services.http.get(f"{meshgate}/v2.0/{path}", headers={"X-Auth-Token": keystone.admin}).json()

    config = services.render(
        "tempest.conf",
        folder,
        KEYSTONE=keystone.url,
        PUBLIC=get("networks?name=public")["networks"][0]["id"],
        EXTENSIONS=",".join(extension["alias"] for extension in get("extensions")["extensions"]),
    )
    config.write_text(config.read_text() + options)
    command = [services.TOOLS / "tempest", "run", "--subunit", "--serial", "--config-file", config]
    command += ["--regex", os.environ.get("TEMPEST_REGEX", suites)]
    environment = os.environ | {"HOME": str(folder), "PYTHON": sys.executable}
    results = []
    with (folder / "results").open("w+b") as stream:
        subprocess.run(command, cwd=folder, env=environment, stdout=stream, check=False)
        stream.seek(0)
        collector = testtools.StreamToDict(results.append)
        collector.startTestRun()
        subunit.ByteStreamToStreamResult(stream, non_subunit_name="stdout").run(collector)
        collector.stopTestRun()
    return results


def outcomes(results):
    """Each test with its result, which is that of its class if the class could not be set up."""
    ended = {result["id"]: result for result in results if result["status"] != "exists"}
    for name in {result["id"] for result in results if result["status"] == "exists"}:
        owner = name.split("[")[0].rpartition(".")[0]
        yield ended.get(name) or ended[f"setUpClass ({owner})"]


def test_every_failure_has_a_known_cause(keystone, meshgate, tmp_path):
    # One class needs a default subnet pool, and others need there to be none.
    results = run(keystone, meshgate, tmp_path, f"{SUITES}(?!{NEEDS_POOL})")
    pool = {"name": "default", "prefixes": ["10.128.0.0/12"], "default_prefixlen": 24}
    services.create(meshgate, keystone.admin, "subnetpool", pool | {"shared": True, "is_default": True})
    (tmp_path / "pool").mkdir()
    judge(results + run(keystone, meshgate, tmp_path / "pool", SUITES + NEEDS_POOL), CAUSES)


def judge(results, causes):
    counts, unexplained = collections.Counter(), set()
    for result in outcomes(results):
        outcome = result["status"]
        if outcome == "fail":
            tracebacks = [detail.as_text() for name, detail in result["details"].items() if "traceback" in name]
            text = "\n".join([result["id"], *tracebacks])
            cause = next((name for name, pattern in causes.items() if re.search(pattern, text)), None)
            outcome = f"fail: {cause}"
            unexplained |= set() if cause else {text}
        counts[outcome] += 1
    print("".join(f"\n{count:5} {outcome}" for outcome, count in sorted(counts.items())))
    assert counts["success"] and not unexplained, "\n".join(unexplained)
