"""One run: a cluster, three processes of load, and the episodes one after another."""

import multiprocessing
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from record import Recorder

from . import agent_logs, cuts, guests, tenants, vitals, writers
from .client import Client
from .cluster import Cluster
from .episodes import EPISODES
from .faults import Nemesis
from .traffic import Traffic
from .wires import Wires

WARM_UP = 2
LAST_APPLIES = 3
SHORTEST_RUN = 25  # Even a run of one episode must see rules come and go.
FORK = multiprocessing.get_context("fork")


class World:
    """What the processes of a run share."""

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


def run(programs, out, seed, only):
    world = World(Cluster(programs), out, seed)
    names = only.split(",") if only else world.random("order").sample(list(EPISODES), len(EPISODES))
    try:
        with Recorder(out, "faults") as recorder:
            _play(world, recorder, names)
    finally:
        shutil.copytree(world.cluster.folder / "logs", out / "logs")


def _play(world, recorder, names):
    cluster = world.cluster
    cuts.prepare(cluster.nodes)
    cluster.take_over()
    nemesis = Nemesis(cluster, world.client(recorder, None), recorder, world.random("faults"))
    if not nemesis.wait_until_well():
        raise RuntimeError(f"the cluster did not start; see {world.out}/logs")
    with Recorder(world.out, "setup") as setup:
        _build_tenants(world, setup)
    loads = [FORK.Process(target=load, args=(world,), daemon=True) for load in LOADS]
    for load in loads:
        load.start()
    earliest_end = time.time() + SHORTEST_RUN
    time.sleep(WARM_UP)
    for name in names:
        print(f"{time.strftime('%T')} {name}")
        EPISODES[name](nemesis)
        if not nemesis.heal(name):
            break
    while time.time() < earliest_end:
        nemesis.heal(names[-1])
    world.stop.set()
    for load in loads:
        load.join()
    for tenant in world.tenants:
        writers.list_ports(world.client(recorder, tenant.name), recorder, tenant)
    time.sleep(LAST_APPLIES)
    for agent in cluster.of("host", "gateway"):
        agent.kill()
        agent_logs.collect(agent, recorder)
    if any(load.exitcode for load in loads):
        raise RuntimeError("a load failed, as shown above; the record is not complete")


def _build_tenants(world, recorder):
    for number in range(tenants.TENANTS):
        name = f"t{number}"
        client = world.client(recorder, name)
        world.add(tenants.build(client, number, name, world.cluster.public_network))
    for vm in world.vms:
        recorder.add(vm)
        if vm.part == "linux":
            guests.boot(vm)


def in_threads(jobs):
    with ThreadPoolExecutor(len(jobs)) as pool:
        for future in [pool.submit(*job) for job in jobs]:
            future.result()


def _write(world):
    with Recorder(world.out, "calls") as recorder:
        jobs = []

        def add(writer, tenant, *more):
            purpose = tenant.name, len(jobs)
            client, random = world.client(recorder, *purpose), world.random(*purpose)
            jobs.append((writer, world, client, random, tenant, *more))

        for tenant in world.tenants:
            for number in range(2):
                add(writers.churn_ports, tenant, number)
            add(writers.move_vms, tenant, recorder)
            add(writers.edit_rules, tenant)
            add(writers.keep_arriving, tenant)
        for address in writers.FLOATING_ADDRESSES:
            clients = [world.client(recorder, t.name, address) for t in world.tenants]
            jobs.append(
                (writers.pass_address_round, world, clients, world.random(address), address)
            )
        in_threads(jobs)


def _talk(world):
    # Where the kernel shares CPU out by session, this gets as much as each process of the cluster.
    os.setsid()
    with Recorder(world.out, "packets") as recorder, vitals.watched(recorder):
        random = world.random("traffic")
        Traffic(world, recorder, random, Wires(world, recorder, random)).run()


def _stream(world):
    with Recorder(world.out, "streams") as recorder:
        threading.Thread(target=guests.serve, args=(guests.listen(), recorder), daemon=True).start()
        in_threads([(guests.run, world, recorder, vm) for vm in world.vms if vm.part == "linux"])


LOADS = _write, _talk, _stream
