"""Terraform applies one file to both clouds, finds nothing left to do, and destroys it."""

import os
import shutil
import subprocess

import pytest
from services import BIN, HERE, PASSWORD

# The provider is built from its Go module by `make neutron`, so no `init` is needed.
OVERRIDE = f'provider_installation {{\n  dev_overrides {{ "terraform-provider-openstack/openstack" = "{BIN}" }}\n}}'


def terraform_for(region, keystone, tmp_path):
    """Runs Terraform on cluster.tf, as a member of a new project."""
    terraform = shutil.which("terraform") or shutil.which("tofu")
    if not terraform:
        pytest.skip("needs terraform or tofu on the PATH")
    user = keystone.new_user("member")
    shutil.copy(HERE / "cluster.tf", tmp_path)
    (tmp_path / "terraformrc").write_text(OVERRIDE)
    environment = {name: value for name, value in os.environ.items() if not name.startswith("OS_")}
    environment |= {"OS_AUTH_URL": keystone.url, "OS_USERNAME": user["name"], "OS_PASSWORD": PASSWORD}
    environment |= {"OS_PROJECT_ID": user["project"], "OS_USER_DOMAIN_ID": "default", "OS_REGION_NAME": region}
    environment |= {"TF_CLI_CONFIG_FILE": str(tmp_path / "terraformrc"), "CHECKPOINT_DISABLE": "1"}

    def run(*arguments):
        command = [terraform, *arguments, "-no-color", "-input=false"]
        done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, check=False)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    return run


@pytest.mark.parametrize("region", ["neutron", "meshgate"])
def test_terraform_settles(region, request, keystone, tmp_path):
    run = terraform_for(region, keystone, tmp_path)
    request.getfixturevalue(region)
    assert "29 added" in run("apply", "-auto-approve")
    run("plan", "-detailed-exitcode")
    assert "29 destroyed" in run("destroy", "-auto-approve")
