"""Web load balancers, with python-octaviaclient and Terraform. They need root and HAProxy."""

import os
import pathlib
import shutil
from collections.abc import Iterator
from typing import Any

import pytest
import test_terraform
from conftest import Cluster, started
from test_cli import column, run  # noqa: F401


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    if os.getuid() != 0 or not shutil.which("haproxy"):
        pytest.skip("needs root and HAProxy")
    with started("--taps", "--web") as own:
        yield own


def test_the_command_line_follows_the_recipes(run: Any) -> None:  # noqa: F811
    run("network create web")
    run("subnet create web --network web --subnet-range 10.0.0.0/24")
    run("loadbalancer create --name site --vip-subnet-id web")
    for pool in ("pages", "api"):
        run(f"loadbalancer pool create --name {pool} --loadbalancer site --protocol HTTP --lb-algorithm ROUND_ROBIN")
    run("loadbalancer listener create site --name http --protocol HTTP --protocol-port 80 --default-pool pages")
    run("loadbalancer l7policy create http --name to-api --action REDIRECT_TO_POOL --redirect-pool api --wait")
    run("loadbalancer l7rule create to-api --type COOKIE --key session --compare-type REGEX --value . --invert --wait")
    run("loadbalancer l7policy create http --name secure --action REDIRECT_PREFIX --redirect-prefix https://shop.example --position 1")
    assert [(it["name"], it["position"]) for it in run("loadbalancer l7policy list --listener http")] == [("to-api", 2), ("secure", 1)]
    run("loadbalancer l7policy set secure --action REJECT --wait")
    run("loadbalancer listener set http --insert-headers X-Forwarded-For=true,X-Forwarded-Proto=true --wait")
    run("loadbalancer listener unset http --insert-headers --wait")
    run("loadbalancer pool set pages --session-persistence type=APP_COOKIE,cookie_name=session --enable-tls --wait")
    run("loadbalancer pool unset pages --session-persistence --wait")
    run("loadbalancer healthmonitor create pages --type HTTPS --url-path /health --delay 5 --timeout 3 --max-retries 1 --wait")
    assert column(run("loadbalancer l7rule list to-api"), "provisioning_status") == ["ACTIVE"]
    assert len(run("port list --device-owner Octavia:proxy")) == 2
    run("loadbalancer delete site --cascade --wait")
    assert run("port list --network web") == []


def test_terraform_builds_edits_and_destroys_one(cluster: Cluster, demo: Any, tmp_path: pathlib.Path) -> None:
    test_terraform.test_terraform(cluster, demo, tmp_path, "web.tf", 11, "0 added, 5 changed, 0 destroyed")
