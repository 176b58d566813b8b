"""Two images, three flavours, the public network, and a routed network of the project `demo`."""

import os
import pathlib

import openstack

GUEST = pathlib.Path(os.environ["MESHGATE_LAB"]) / "guest"

admin = openstack.connect()


def upload(name, file, disk_format, container_format, **properties):
    formats = {"disk_format": disk_format, "container_format": container_format}
    file = str(GUEST / file)
    return admin.image.create_image(
        name, filename=file, visibility="public", **formats, **properties
    )


upload(
    "busybox",
    "disk.qcow2",
    "qcow2",
    "bare",
    kernel_id=upload("kernel", "vmlinuz", "aki", "aki").id,
    ramdisk_id=upload("initramfs", "initrd", "ari", "ari").id,
    os_command_line="console=ttyS0 quiet",
    # The guest ignores the power button, so Nova need not wait for it to shut down.
    os_shutdown_timeout="0",
)
upload(
    "debian",
    "../debian/disk.qcow2",
    "qcow2",
    "bare",
    kernel_id=upload("debian-kernel", "../debian/vmlinuz", "aki", "aki").id,
    ramdisk_id=upload("debian-initramfs", "../debian/initrd", "ari", "ari").id,
    os_command_line="console=ttyS0 root=/dev/vda rw",
)
admin.compute.create_flavor(name="debian", ram=384, vcpus=1, disk=1)
admin.compute.create_flavor(name="small", ram=128, vcpus=1, disk=1)
admin.compute.create_flavor(name="large", ram=192, vcpus=1, disk=1)
public = admin.create_network("public", external=True)
admin.create_subnet(public.id, os.environ["PUBLIC_RANGE"])

demo = admin.connect_as(username="demo", project_name="demo")
subnet = demo.create_subnet(demo.create_network("private").id, "192.168.0.0/24", enable_dhcp=True)
router = demo.create_router("edge", ext_gateway_net_id=public.id)
demo.add_router_interface(router, subnet_id=subnet.id)
for protocol in ("icmp", "tcp"):
    demo.create_security_group_rule("default", protocol=protocol)
