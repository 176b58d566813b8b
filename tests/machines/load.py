"""The recorder: every caller, VM and outside peer, on one machine and so on one clock."""

import os
import subprocess
import time
from contextlib import suppress

import callers
import pulse
from layout import PUBLIC_POOL
from live import tenants, writers
from live.traffic import Traffic
from live.wires import Wires
from live.world import FORK, LAST_APPLIES, World, in_threads
from record import Placed, Recorder

START_LIMIT = 60


def record(layout, out, seed, seconds):
    world = World(layout, out, seed)
    world.healthy = FORK.RawArray("b", [True] * len(layout.of("api")))
    with Recorder(out, "setup") as recorder:
        _set_up(world, recorder)
    finished = FORK.Event()
    listener = _fork(_listen, world, finished)
    loads = [_fork(_write, world, tenant) for tenant in world.tenants]
    loads += [_fork(load, world) for load in (_talk, _pass_addresses, _watch)]
    print(f"under load from {time.time():.0f}, for {seconds:.0f} s", flush=True)
    time.sleep(seconds)
    world.stop.set()
    for load in loads:
        load.join()
    with Recorder(out, "listings") as recorder:
        for tenant in world.tenants:
            writers.list_ports(world.client(recorder, tenant.name), recorder, tenant)
    time.sleep(LAST_APPLIES)
    finished.set()
    listener.join()
    subprocess.run(["gzip", "-1", *out.glob("*.jsonl")], check=True)
    if any(process.exitcode for process in (listener, *loads)):
        raise SystemExit("a load failed, as shown above; the record is not complete")
    (out / "complete").touch()
    print("the record is complete")


def _fork(job, *args):
    process = FORK.Process(target=job, args=args, daemon=True)
    process.start()
    return process


def _set_up(world, recorder):
    layout, admin = world.cluster, world.client(recorder, "admin")
    give_up = time.time() + START_LIMIT
    while not (_all_enrolled(admin, layout) and callers.health(admin).well):
        if time.time() > give_up:
            raise SystemExit("the fleet did not start; read the machines' logs")
        time.sleep(callers.POLL)
    public = layout.public_network = admin.create("network", **{"router:external": True})["id"]
    admin.create("subnet", network_id=public, cidr=PUBLIC_POOL, ip_version=4, enable_dhcp=False)
    for number in range(tenants.TENANTS):
        name = f"t{number}"
        world.add(tenants.build(world.client(recorder, name), number, name, public))
    for vm in world.vms:
        recorder.add(vm)
    for process in layout.processes:
        recorder.add(Placed(process.name, process.role, process.machine))


def _all_enrolled(admin, layout):
    answer = admin.request(admin.servers[0], "GET", "/meshgate/v1/hosts")
    return answer.status == 200 and len(answer.body["hosts"]) == len(layout.of("host", "gateway"))


def _outrank_callers():
    with suppress(PermissionError):
        os.nice(-10)


def _listen(world, finished):
    _outrank_callers()
    with Recorder(world.out, "pulses") as recorder:
        pulse.listen(world.cluster, recorder, finished)


def _talk(world):
    _outrank_callers()
    with Recorder(world.out, "packets") as recorder:
        random = world.random("traffic")
        Traffic(world, recorder, random, Wires(world, recorder, random)).run()


def _watch(world):
    with Recorder(world.out, "health") as recorder:
        jobs = [(callers.probe, world, *server) for server in enumerate(world.cluster.of("api"))]
        in_threads([*jobs, (callers.watch_health, world, world.client(recorder, None), recorder)])


def _write(world, tenant):
    with Recorder(world.out, f"calls-{tenant.name}") as recorder:
        jobs = []

        def client(balanced):
            if balanced:
                return callers.BalancedClient(world, recorder, tenant.name, len(jobs))
            return world.client(recorder, tenant.name, len(jobs))

        def add(writer, balanced, *more):
            random = world.random(tenant.name, len(jobs), "choices")
            jobs.append((writer, world, client(balanced), random, tenant, *more))

        for number in range(4):
            add(writers.churn_ports, number % 2, number)
        add(writers.move_vms, tenant.number > 0, recorder)
        add(writers.edit_rules, tenant.number > 0)
        add(writers.keep_arriving, False)
        jobs.append((callers.count, world, client(balanced=True), tenant))
        for server in world.cluster.of("api"):
            jobs.append((callers.read_count, world, client(False), tenant, server, recorder))
        in_threads(jobs)


def _pass_addresses(world):
    with Recorder(world.out, "claims") as recorder:
        jobs = []
        for address in writers.FLOATING_ADDRESSES:
            clients = [world.client(recorder, tenant.name, address) for tenant in world.tenants]
            random = world.random(address)
            jobs.append((writers.pass_address_round, world, clients, random, address))
        in_threads(jobs)
