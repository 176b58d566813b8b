"""What runs where: three control machines, then the agents' machines, and last the recorder."""

import hashlib
import socket
from collections import namedtuple

HOSTS = 8
PUBLIC_POOL = "198.18.0.0/15"
CONTROL = range(3)
FEWEST_MACHINES = len(CONTROL) + 3
FIRST_PORT, PORTS_EACH = 12000, 10
PULSE_PORT, FIRST_VM_PORT = 11000, 11100
SERVICES = {"listen": 0, "tunnel": 0, "vm": 3, "outside": 3, "metrics": 4}

Process = namedtuple("Process", "name role machine addresses")


def endpoint(text):
    address, port = text.rsplit(":", 1)
    return address, int(port)


class Layout:
    def __init__(self, machines, secret):
        if len(machines) < FEWEST_MACHINES:
            raise SystemExit(f"give at least {FEWEST_MACHINES} --machines")
        self.machines = [socket.gethostbyname(machine) for machine in machines]
        self.secret = hashlib.sha256(f"secret {secret}".encode()).hexdigest()
        self.token = hashlib.sha256(f"token {secret}".encode()).hexdigest()
        self.public_network = None
        self.processes = []
        for role in ("store", "relay", "api"):
            for machine in CONTROL:
                self._add(role, machine, machine)
        edge = range(len(CONTROL), len(machines) - 1)
        for number in range(HOSTS):
            self._add("host", number, edge[number % len(edge)])
        for number, machine in enumerate(edge):
            self._add("gateway", number, machine)

    def _add(self, role, number, machine):
        first = FIRST_PORT + PORTS_EACH * len(self.processes)
        addresses = {name: f"{self.machines[machine]}:{first + n}" for name, n in SERVICES.items()}
        self.processes.append(Process(f"{role}-{number}", role, machine, addresses))

    def of(self, *roles):
        return [process for process in self.processes if process.role in roles]

    def listed(self, role):
        return ",".join(process.addresses["listen"] for process in self.of(role))

    def pulse_address(self, machine):
        return self.machines[machine], PULSE_PORT + machine
