"""A cloud that is installed by hand, as docs/operating/install-by-hand.md and the shipped units say."""

import http.client
import os
import subprocess
import threading
import time
from pathlib import Path

from live.sandbox import SCRATCH, sh

from .machines import Machine, Namespace

POOL = "198.18.0.0/22"
SERVERS = [f"203.0.113.{n}" for n in (1, 2, 3)]
TAP_RULES = Path(__file__).parents[3] / "deploy/taps.nft"
METRICS_PORT = 9705
USERS = """token_secret = "only for this test"
[[user]]
name = "admin"
project = "admin"
roles = ["admin"]
token = "admin-token"
"""


class Cloud:
    token = "admin-token"

    def __init__(
        self, releases, logs, hosts=3, gateways=2, members=3, api_flags="", starts_earlier=False
    ):
        self.earlier, self.programs = releases
        self._programs = self.earlier if starts_earlier else self.programs
        self._logs, self.nodes = logs, []
        sh("ip link add underlay up type bridge")
        sh("ip address add 10.99.0.1/24 dev underlay")
        (SCRATCH / "secret").write_text(os.urandom(22).hex())
        (SCRATCH / "users.toml").write_text(USERS)
        self.outside = Namespace("outside")
        self.outside.ip(*(f"address add {server}/32 dev lo" for server in SERVERS))
        self.border = Border(self)
        for role, count in (("store", members), ("relay", 2), ("api", 2)):
            for _ in range(count):
                machine = self._add(role)
                self._enrol(machine, f"--address {machine.address}")
        for machine in self.nodes:
            machine.command = self._control_command(machine, api_flags)
            machine.start()
        if self._programs == self.programs:  # Release 0.2.0 is founded by its first enrolment.
            self._insist("init")
        for role in ["host"] * hosts + ["gateway"] * gateways:
            self.add_agent(role)

    def of(self, *roles):
        return [node for node in self.nodes if node.role in roles]

    def meshgate(self, command):
        environment = {
            "MESHGATE_API": ",".join(f"http://{api.address}:9696" for api in self.of("api")),
            "MESHGATE_TOKEN": self.token,
            "MESHGATE_SECRET": str(SCRATCH / "secret"),
        }
        environment = {name: value for name, value in environment.items() if value}
        arguments = [self._programs / "meshgate", *command.split()]
        return subprocess.run(
            arguments, env=environment, capture_output=True, text=True, check=False
        )

    def on_store(self, command):
        credentials = self.of("store")[0].folder / "credentials"
        store = f"--store {self._list('store', 2379)} --store-credentials {credentials}"
        done = self.meshgate(f"{command} {store}")
        if done.returncode:
            raise RuntimeError(f"{command}: {done.stderr}")

    def add_agent(self, role):
        machine = self._add(role)
        self._enrol(machine, f"--tunnel {machine.address}:6081")
        agent = self._programs / "meshgate-agent"
        machine.command = f"""{agent} --role {role} --name {machine.name}
            --tunnel {machine.address}:6081 --relays {self._list("relay", 9697)}
            --credentials {machine.folder}/credentials --dir {machine.run}/data
            --runtime-dir {machine.run}/runtime --metrics-listen {machine.address}:{METRICS_PORT}"""
        machine.command += f" --config-dir {machine.disk}"
        if role == "host":
            machine.command += " --taps=link"
            with machine.entered():
                sh(f"nft -f {TAP_RULES}")
        else:
            machine.command += " --outside-tun meshgate0 --protect 10.99.0.0/24"
            self.border.connect(machine)
        machine.start()
        return machine

    def _add(self, role):
        name, address = f"{role}-{len(self.of(role))}", f"10.99.0.{10 + len(self.nodes)}"
        self.nodes.append(Machine(name, role, address, self._logs))
        return self.nodes[-1]

    def _enrol(self, machine, flags):
        self._insist(f"enrol {machine.name} --role {machine.role} {flags} --out {machine.folder}")

    def _insist(self, command):
        give_up = time.time() + 60
        while (done := self.meshgate(command)).returncode:
            if time.time() > give_up:
                raise RuntimeError(f"{command}: {done.stderr}")
            time.sleep(0.2)

    def _list(self, role, port):
        return ",".join(f"{machine.address}:{port}" for machine in self.of(role))

    def _control_command(self, machine, api_flags):
        command = f"""{self._programs}/meshgate {machine.role}
            --credentials {machine.folder}/credentials"""
        if machine.role == "store":
            members = ",".join(f"{m.name}={m.address}:2379" for m in self.of("store"))
            return f"""{command} --name {machine.name} --members {members} --dir {machine.disk}
                --runtime-dir {machine.run} --etcd {self._programs}/etcd
                --metrics-listen {machine.address}:{METRICS_PORT}"""
        command += f""" --store {self._list("store", 2379)}
            --store-credentials {machine.folder}/store-credentials"""
        if machine.role == "relay":
            return f"{command} --listen {machine.address}:9697"
        return f"""{command} --listen {machine.address}:9696 --relays {self._list("relay", 9697)}
            --users {SCRATCH}/users.toml --no-tls {api_flags}"""


def ask(agent, path="/healthz"):
    """The status and text of an agent's page; 0 without an answer."""
    connection = http.client.HTTPConnection(agent.address, METRICS_PORT, timeout=0.5)
    try:
        connection.request("GET", path)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException):
        return 0, ""
    finally:
        connection.close()


class Border:
    """The outside's router. It uses each gateway whose /healthz answers 200, or else all."""

    def __init__(self, cloud):
        self._outside, self._links, self._healthy = cloud.outside, {}, set()
        self._lock, self._route = threading.Lock(), None
        self._forced = None
        self._outside.sysctl("ipv4/fib_multipath_hash_policy", 1)

    def connect(self, gateway):
        link = f"172.31.{len(self._links)}"
        self._outside.ip(
            f"link add {gateway.name} up type veth peer name uplink netns {gateway.name}",
            f"address add {link}.1/30 dev {gateway.name}",
        )
        gateway.sysctl("ipv4/ip_forward", 1)
        gateway.ip(f"address add {link}.2/30 dev uplink", "tuntap add meshgate0 mode tun")
        self._links[gateway] = link  # Only now: another gateway's watcher may route over it at once.
        self.mend(gateway)
        threading.Thread(target=self._watch, args=(gateway,), daemon=True).start()

    def mend(self, gateway):
        self._outside.ip(f"link set {gateway.name} up arp on")
        gateway.ip(
            "link set uplink up",
            "link set meshgate0 up",
            f"route replace {POOL} dev meshgate0",
            f"route replace default via {self._links[gateway]}.1",
        )

    def force(self, gateways):
        """Uses these whatever their health, until it is given None."""
        self._forced = gateways
        self._update()

    def _watch(self, gateway):
        while True:
            (self._healthy.add if ask(gateway)[0] == 200 else self._healthy.discard)(gateway)
            self._update()
            time.sleep(0.1)

    def _update(self):
        with self._lock:
            gateways = list(self._forced or self._healthy or self._links)
            route = " ".join(sorted(f"nexthop via {self._links[g]}.2" for g in gateways))
            if route != self._route:
                self._outside.ip(f"route replace {POOL} {route}")
                self._route = route
