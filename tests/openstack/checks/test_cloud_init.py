"""A stock Debian with cloud-init, and no config drive, gets its key, user data and names."""

import base64
import json
import os
import subprocess
import time

from cloud import HYPERVISORS, OUTSIDE, eventually, run

USER_DATA = b"#cloud-config\nlocale: false\nwrite_files: [{path: /run/greeting, content: hello}]\n"
METADATA = "curl -sf http://169.254.169.254/openstack/latest/meta_data.json"


def assert_sealed():
    """The lab is not in the machine's namespace, and its only links join its own machines."""
    assert os.readlink("/proc/self/ns/net") != os.environ["MACHINES_NAMESPACE"]

    def veths(*prefix):
        links = json.loads(run(*prefix, "ip", "-json", "link"))
        return [(link["ifindex"], link.get("link_index")) for link in links if "link_netnsid" in link]

    far_ends = [pair[::-1] for name in [*HYPERVISORS, "gateway-0"] for pair in veths("on", name)]
    assert sorted(veths()) == sorted(far_ends) and len(far_ends) == 2 * len(HYPERVISORS) + 1


def test_cloud_init_gets_its_key_and_a_resolver_also_after_a_migration(cloud, peer, tmp_path, report):
    assert_sealed()
    key = tmp_path / "key"
    run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key)
    cloud.demo.compute.delete_keypair("lab")
    cloud.demo.compute.create_keypair(name="lab", public_key=key.with_suffix(".pub").read_text())
    began = time.monotonic()
    server = cloud.create_server(
        "Web_1",
        image_id=cloud.demo.image.find_image("debian").id,
        flavor_id=cloud.flavors["debian"],
        key_name="lab",
        user_data=base64.b64encode(USER_DATA).decode(),
    )
    server.settles_as("ACTIVE")
    server.add_floating_ip()
    assert "disk.config" not in server.virsh("dumpxml")

    def ssh(command):
        options = ["BatchMode=yes", "ConnectTimeout=20", "IdentitiesOnly=yes", "IdentityAgent=none"]
        options += ["StrictHostKeyChecking=no", "UserKnownHostsFile=/dev/null"]
        # The one on the PATH is Nova's way between hypervisors.
        login = ["/usr/bin/ssh", "-F", "none", "-i", key, *(f"-o{option}" for option in options)]
        login += [f"debian@{server.address}", command]
        return subprocess.run(login, check=False, capture_output=True, text=True).stdout

    def is_set_up():
        eventually("the key lets us in, and the user data has run", lambda: ssh("cat /run/greeting") == "hello")
        assert "DataSourceOpenStackLocal" in ssh("cloud-init status --wait --long")
        assert ssh("hostname") == "web-1\n"

    def is_served():
        assert json.loads(ssh(METADATA))["uuid"] == server.id
        for name, port in ("peer", peer.port), ("web-1", server.port):
            entry = [port.fixed_ips[0]["ip_address"], f"{name}.openstacklocal"]
            assert ssh(f"getent -s dns hosts {name} {entry[0]}").split() == entry * 2
        assert ssh("getent hosts outside.example").split() == [OUTSIDE, "outside.example"]

    is_set_up()
    report(f"cloud-init: done {time.monotonic() - began:.0f} s after the request, without KVM")
    is_served()

    server.migrate()
    is_served()

    ssh("rm .ssh/authorized_keys && sudo cloud-init clean && sync")
    assert ssh("echo in") == ""
    server.act("reboot", type="HARD")
    server.settles_as("ACTIVE")
    is_set_up()
