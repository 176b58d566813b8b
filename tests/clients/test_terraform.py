"""Terraform's OpenStack provider: apply, edit in place, find nothing left to do, and destroy."""

import pathlib
import shutil
import subprocess

import pytest

from conftest import BIN

# The provider is built from its Go module by `make terraform`, so no `init` is needed.
OVERRIDE = """provider_installation {
  dev_overrides { "terraform-provider-openstack/openstack" = "%s" }
}"""


@pytest.mark.parametrize(
    ("file", "count", "edits"),
    [
        ("main.tf", 15, "1 added, 8 changed, 1 destroyed"),
        ("firewall.tf", 3, "0 added, 2 changed, 0 destroyed"),
        ("trunk.tf", 5, "0 added, 1 changed, 0 destroyed"),
        ("balancer.tf", 9, "0 added, 7 changed, 0 destroyed"),
    ],
)
def test_terraform(cluster, demo, tmp_path, file, count, edits):
    terraform = shutil.which("terraform") or shutil.which("tofu")
    if not terraform or not (BIN / "terraform-provider-openstack").exists():
        pytest.skip("needs terraform or tofu on the PATH, and `make terraform`")
    shutil.copy(pathlib.Path(__file__).parent / "terraform" / file, tmp_path)
    (tmp_path / "terraformrc").write_text(OVERRIDE % BIN)
    environment = cluster.environment(
        OS_CLOUD="meshgate",
        TF_CLI_CONFIG_FILE=str(tmp_path / "terraformrc"),
        CHECKPOINT_DISABLE="1",
    )

    def run(*arguments):
        command = [terraform, *arguments, "-no-color", "-input=false"]
        done = subprocess.run(
            command, cwd=tmp_path, env=environment, capture_output=True, text=True, check=False
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    assert f"{count} added" in run("apply", "-auto-approve")
    run("plan", "-detailed-exitcode")
    assert edits in run("apply", "-auto-approve", "-var=edition=2")
    run("plan", "-detailed-exitcode", "-var=edition=2")
    assert f"{count} destroyed" in run("destroy", "-auto-approve", "-var=edition=2")
