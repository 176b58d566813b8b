"""What the processes of the load share."""

import multiprocessing
from concurrent.futures import ThreadPoolExecutor
from random import Random

from . import tenants, writers
from .client import Client

LAST_APPLIES = 3
FORK = multiprocessing.get_context("fork")


class World:
    def __init__(self, cluster, out, seed):
        self.cluster, self.out, self.seed = cluster, out, seed
        self.stop = FORK.Event()
        self.tenants, self.vms = [], []
        self.rule_ports = FORK.RawArray("i", [writers.FIRST_RULE_PORT] * tenants.TENANTS)
        self._hosts = {}

    def add(self, tenant):
        self.tenants.append(tenant)
        for vm in tenant.vms:
            self.vms.append(vm)
            self._hosts[vm.name] = FORK.RawValue("i")
            self.place(vm, vm.host)

    def host_of(self, vm):
        return f"host-{self._hosts[vm.name].value}"

    def place(self, vm, host):
        self._hosts[vm.name].value = int(host.removeprefix("host-"))

    def random(self, *purpose):
        return Random(repr((self.seed, *purpose)))

    def client(self, recorder, tenant, *purpose):
        return Client(self.cluster, recorder, self.random("client", tenant, *purpose), tenant)


def in_threads(jobs):
    with ThreadPoolExecutor(len(jobs)) as pool:
        for future in [pool.submit(*job) for job in jobs]:
            future.result()
