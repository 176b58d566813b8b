"""A real libvirtd with Meshgate's hook on one of the rig's hosts, and QEMU guests that take commands on their consoles.

It needs libvirtd, virsh and QEMU. MG_LIBVIRT may name a folder with libvirt's unpacked packages instead.
It also needs `make guest`, or MG_GUEST naming such a folder. All mounts are private.
Without those, stand-ins do to a veth what libvirt 9.0 was seen to do to the TAP.
"""

import contextlib
import os
import shutil
import socket
import subprocess
import threading
import time
import uuid

from rig.connectors import Incomplete, rig, wait_for

from linux import sh

IMAGE = os.environ.get("MG_GUEST", f"{rig.PROJECT}/bin/guest")


def reap_qemus():
    """This is the sandbox's first process, and libvirt waits until an ended QEMU is gone."""
    while True:
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError), open(f"/proc/{pid}/comm") as name:
                if name.read().startswith("qemu"):
                    os.waitpid(int(pid), os.WNOHANG)
        time.sleep(0.1)


class Libvirt:
    def __init__(self, cloud, host):
        self.node = node = cloud.nodes[host]
        self.host, self.daemon, home, unpacked = host, None, f"{node.home}/libvirt", os.environ.get("MG_LIBVIRT")
        script = f"""
            for part in etc var; do
              mkdir -p {home}/$part {home}/$part.work
              mount -t overlay none -o lowerdir=/$part,upperdir={home}/$part,workdir={home}/$part.work /$part
            done
            {f"mount -t overlay none -o lowerdir={unpacked}/usr:/usr /usr" if unpacked else ""}
            mkdir -p /run/libvirt /etc/libvirt /etc/meshgate /var/lib/libvirt
            for folder in /run/libvirt /etc/libvirt /var/lib/libvirt; do mount -t tmpfs none $folder; done
            id libvirt-qemu || {{ echo libvirt-qemu:x:64055:64055::/:/bin/false >>/etc/passwd; echo libvirt-qemu:x:64055: >>/etc/group; }}
            for file in qemu.conf libvirtd.conf; do sed 's/$HOST_UUID/{uuid.uuid4()}/' {rig.PROJECT}/tests/openstack/etc/$file >/etc/libvirt/$file; done
            printf 'NAME={host}\\nAGENT={node.bin}/meshgate-agent\\nRUNS={node.reports}\\nCONFIG_DIR={node.disk}/data\\n' >/etc/meshgate/meshgate.env
            for hook in qemu daemon; do install -D {rig.PROJECT}/deploy/libvirt/meshgate /etc/libvirt/hooks/$hook.d/meshgate; done
            hostname {host}; echo {node.ip} {host} >{home}/hosts; mount --bind {home}/hosts /etc/hosts
            touch {home}/ready; exec sleep infinity"""
        machine = ["nsenter", f"--net=/run/netns/{host}", "unshare", "--mount", "--uts", "--time", f"--monotonic=-{node.booted}", f"--boottime=-{node.booted}"]
        self.log = open(f"{rig.LOGS}/{host}.libvirtd.log", "a")
        holder = subprocess.Popen([*machine, "sh", "-ec", script], stdout=self.log, stderr=self.log)
        if not wait_for(lambda: os.path.exists(f"{home}/ready"), 10):
            raise Incomplete("libvirt's folders could not be mounted")
        self.enter = ["nsenter", "--target", str(holder.pid), "--net", "--mount", "--uts", "--time"]
        threading.Thread(target=reap_qemus, daemon=True).start()
        self.restart()

    def stop(self):
        if self.daemon:
            self.daemon.terminate()
            self.daemon.wait()

    def restart(self):
        self.stop()
        self.daemon = subprocess.Popen([*self.enter, "libvirtd", "--listen", "--pid-file", "/run/libvirt/libvirtd.pid"], stdout=self.log, stderr=self.log)
        if not wait_for(lambda: self.virsh("version", check=False), 60, 0.3):
            raise Incomplete("libvirtd did not start")

    def virsh(self, arguments, check=True):
        done = subprocess.run([*self.enter, "virsh", "--connect", "qemu:///system", *arguments.split()], capture_output=True, text=True, timeout=100)
        if check and done.returncode:
            raise Incomplete(f"virsh {arguments}: {done.stderr}")
        return done.stdout if done.returncode == 0 else None


class Guest:
    """With a `bridge`, its NIC is as Nova describes it for Open vSwitch's hybrid plug. Otherwise libvirt only makes the TAP."""

    def __init__(self, libvirt, name, port, bridge=None):
        self.name, self.device, self.path, self.console = name, f"tap{port['id'][:11]}", f"/run/{name}.console", None
        kind = f"type='bridge'><source bridge='{bridge}'/>" if bridge else "type='ethernet'>"
        cpus = ",".join(map(str, os.sched_getaffinity(0)))  # libvirt would otherwise give QEMU all of the machine's
        with open(f"/run/{name}.xml", "w") as file:
            file.write(f"""<domain type='qemu'><name>{name}</name><uuid>{port['device_id']}</uuid><memory unit='MiB'>160</memory><vcpu cpuset='{cpus}'>1</vcpu>
                <os><type arch='x86_64' machine='pc'>hvm</type><kernel>{IMAGE}/vmlinuz</kernel><initrd>{IMAGE}/initrd</initrd>
                <cmdline>console=ttyS0 quiet</cmdline></os><features><acpi/></features><devices>
                <interface {kind}<mac address='{port['mac_address']}'/><target dev='{self.device}'/><model type='virtio'/>
                <driver name='qemu'/><rom enabled='no'/></interface>
                <serial type='unix'><source mode='bind' path='{self.path}'/></serial><memballoon model='none'/></devices></domain>""")
        libvirt.virsh(f"define /run/{name}.xml")
        libvirt.virsh(f"start {name}")
        self.connect()

    def connect(self):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(90)
        self.socket.connect(self.path)
        self.console = self.socket.makefile("r", errors="replace")

    def run(self, script=None):
        """Its output. Without a script, it waits for the boot."""
        if script:
            self.socket.sendall(f"{script}\n".encode())
        lines = []
        while not (line := self.console.readline()).startswith("exit "):
            if not line:
                raise Incomplete(f"{self.name} has ended")
            lines.append(line)
        return "".join(lines)

    def pings(self, address, count=5):
        return self.run(f"ping -c {count} -i 0.2 -W 2 {address}").count("bytes from")


class StandInLibvirt:
    """It runs the hook only if a case sets `runs_hook`, so the others show what the agent does alone."""

    def __init__(self, cloud, host):
        self.host, self.node, self.guest, self.runs_hook = host, cloud.nodes[host], None, False
        print("with stand-ins for libvirt and QEMU", flush=True)

    def restart(self):
        if self.guest.bridge:
            sh(f"ip link set {self.guest.device} master {self.guest.bridge}", self.host)

    def virsh(self, arguments):
        guest = self.guest
        if arguments.startswith(("destroy", "managedsave")):
            sh(f"ip link del {guest.device}", self.host)
        elif arguments.startswith("start"):
            sh(f"ip link add {guest.device} {f'master {guest.bridge}' if guest.bridge else ''} up type veth peer eth0 netns {guest.name}", self.host)
            sh(f"""ip link set eth0 address {guest.port['mac_address']} mtu 1370 up
                ip addr add {guest.port['fixed_ips'][0]['ip_address']}/24 dev eth0; ip route add default via 192.168.0.1""", guest.name)
            if self.runs_hook:
                xml = f"<domain><uuid>{guest.port['device_id']}</uuid><devices><interface><target dev='{guest.device}'/></interface></devices></domain>"
                folders = f"--runs {self.node.reports} --config-dir {self.node.disk}/data"
                # It guards the device, and then finds no QEMU to report.
                sh(f"{self.node.bin}/meshgate-agent hook --name {self.host} {folders} qemu -- {guest.name} started", self.host, stdin=xml, check=False)


class StandInGuest(Guest):
    def __init__(self, libvirt, name, port, bridge=None):
        self.name, self.device, self.port, self.bridge, libvirt.guest = name, f"tap{port['id'][:11]}", port, bridge, self
        sh(f"ip netns add {name}")
        libvirt.virsh("start")

    def connect(self):
        pass

    def run(self, script=None):
        return sh(script or "sleep 1", self.name, check=False)


if not ((shutil.which("libvirtd") or "MG_LIBVIRT" in os.environ) and os.path.exists(f"{IMAGE}/initrd")):
    Libvirt, Guest = StandInLibvirt, StandInGuest
