"""What a scenario works with: a cloud under load, faults, probes, and the claims to be judged."""

import itertools
import signal
import threading
import time
from collections import namedtuple
from contextlib import contextmanager, suppress
from random import Random
from types import SimpleNamespace

from live import writers
from live.client import Client
from live.faults import HEALING_LIMIT, Nemesis, together
from record import Barred, Due, Event, Exchange, Reading

from .cloud import POOL, SERVERS, ask
from .probes import Probes
from .tenants import ECHO_PORT, Tenant

DNS_PORT = 53
WATCH = 3  # How long after a limit we go on looking, to tell late from dead.
TCP_RETRY = 1
STORE_STARTS = 3  # From the start of a majority until the relays follow it again.
SCENARIOS = {}
Scenario = namedtuple("Scenario", "play seconds cloud")


def scenario(seconds, **cloud):
    """`seconds` is about how long it takes. The rest goes to `Cloud`."""

    def register(play):
        SCENARIOS[play.__name__] = Scenario(play, seconds, cloud)
        return play

    return register


class Lab:
    def __init__(self, cloud, recorder, seed):
        self.cloud, self.recorder, self.random = cloud, recorder, Random(seed)
        self.hosts, self.gateways = cloud.of("host"), cloud.of("gateway")
        self.members, self.relays = cloud.of("store"), cloud.of("relay")
        self.outside, self.probes, self.stop = cloud.outside, Probes(recorder), threading.Event()
        self._nemesis = Nemesis(cloud, self.client(None), recorder, self.random)
        self.guests, self._restored = [], False
        self.heal()
        admin = self.client("admin")
        self.public = admin.create("network", **{"router:external": True})["id"]
        admin.create("subnet", network_id=self.public, cidr=POOL, ip_version=4, enable_dhcp=False)
        for address in SERVERS:
            self.probes.serve(self.outside, address, ECHO_PORT)
        self.probes.serve(self.outside, SERVERS[0], DNS_PORT)
        self._start_load()

    def client(self, tenant):
        return Client(self.cloud, self.recorder, Random(self.random.random()), tenant)

    def tenant(self, name, **options):
        return Tenant(self, name, **options)

    def note(self, text):
        self.recorder.add(Event(text, time.time()))

    def _start_load(self):
        """A bystander with the same addresses as every other tenant talks, and churns its ports."""
        tenant = self.tenant("bystander")
        guests = [tenant.boot(host) for host in self.hosts]
        for guest, peer in zip(guests, guests[1:] + guests):
            for protocol in ("udp", "tcp"):
                self.call_out(guest, protocol, every=0.1)
                self.call(guest, peer, protocol, every=0.1)
        spare = tenant.api.create("network")["id"]
        tenant.api.create("subnet", network_id=spare, cidr="10.1.0.0/16", ip_version=4)
        places = [SimpleNamespace(host=host.name) for host in self.hosts]
        self._churned = SimpleNamespace(name=tenant.name, spare_network=spare, vms=places)
        client = self.client(tenant.name)
        self._writer = threading.Thread(target=self._churn, args=(client,), daemon=True)
        self._writer.start()

    def _churn(self, client):
        for writer in itertools.count():
            with suppress(TimeoutError):  # An outage may outlast a writer's patience.
                return writers.churn_ports(self, client, Random(writer), self._churned, writer)

    def finish(self):
        self.heal()
        self.stop.set()
        self._writer.join()
        if not self._restored:
            writers.list_ports(self.client(self._churned.name), self.recorder, self._churned)
        for node in self.cloud.nodes:
            self._note_exit(node)

    def _note_exit(self, machine):
        self.read("no program exits by itself", machine.name, machine.exit_code(), None)

    # Probes.

    def call(self, guest, peer, protocol="udp", port=ECHO_PORT, **options):
        return self.probes.open(protocol, guest, peer, (peer.address, port), **options)

    def call_out(self, guest, protocol="udp", server=SERVERS[0], port=ECHO_PORT, **options):
        return self.probes.open(protocol, guest, self.outside, (server, port), **options)

    def call_in(self, guest, protocol="udp", port=ECHO_PORT, **options):
        options.setdefault("source", (SERVERS[0], 0))
        return self.probes.open(protocol, self.outside, guest, (guest.floating, port), **options)

    def established(self, *probes):
        """Returns the probes once each has had an answer."""
        for probe in probes:
            if not probe.answered.wait(15):
                raise TimeoutError(f"{probe.entry} got no answer before any fault")
        return list(probes)

    # Claims. Each is recorded here and judged later.

    def expect(self, claim, probes, limit, since=None):
        """From `since` on, none of the probes may go unanswered for longer than `limit`."""
        with self.expecting(claim, probes, limit, since):
            time.sleep(limit + WATCH)

    @contextmanager
    def expecting(self, claim, probes, limit, since=None):
        """The same for the length of a block. A probe of None stands for the API's writes."""
        start = since or time.time()
        yield
        for probe in probes:
            slack = probe.every + TCP_RETRY * (probe.entry.protocol == "tcp") if probe else 0
            self.recorder.add(Due(claim, probe and probe.id, start, time.time(), limit + slack))

    @contextmanager
    def barring(self, claim, probes):
        """Nothing that these probes send during the block may reach any guest."""
        start = time.time()
        yield
        for probe in probes:
            self.recorder.add(Barred(claim, probe.id, start, time.time()))

    def expect_wait(self, agents, probes):
        """The agents have rebooted, and nobody can confirm their config. Each probe needs one, and ends here."""
        with self.barring("a rebooted agent forwards nothing until its config is confirmed", probes):
            time.sleep(WATCH)
        for probe in probes:
            probe.stopped = True
        time.sleep(0.1)
        for guest in {probe.owner for probe in probes} - {self.outside}:
            guest.namespace.ip("neighbour flush nud incomplete")  # And what waits for an answer to ARP.
        for agent in agents:
            status, text = ask(agent)
            self.read("/healthz says that it waits", agent.name, [status, "relay" in text], [503, True])
        time.sleep(1)  # Until nobody holds one of those packets.

    def read(self, claim, subject, got, wanted):
        self.recorder.add(Reading(claim, subject, got, wanted))

    # Faults.

    def heal(self):
        start, outcome = time.time(), "ok"
        if not self._nemesis.wait_until_well():
            self.note(self.cloud.meshgate("status").stdout)
            for agent in self.cloud.of("host", "gateway"):
                self.note(f"{agent.name}: {agent.threads()}")
            # It has failed by now. Looking again only tells late from dead.
            outcome = "ok" if self._nemesis.wait_until_well() else "Timeout"
        claim = "the cloud heals by itself"
        self.recorder.add(Exchange(claim, "status", start, time.time(), HEALING_LIMIT, outcome))

    @contextmanager
    def _noted(self, text):
        self.note(text)
        yield
        self.note(f"over: {text}")

    @contextmanager
    def killed(self, *machines):
        with self._noted(f"{_names(machines)} killed"):
            for machine in machines:
                self._note_exit(machine)
                machine.kill()
            yield
            for machine in machines:
                machine.start()

    @contextmanager
    def powered_off(self, *machines, disk="intact"):
        """A host's guests go down with it. They boot again, unless they have done so elsewhere."""
        guests = [guest for guest in self.guests if guest.running and guest.machine in machines]
        with self._noted(f"{_names(machines)} off, disk {disk}"), self.killed(*machines):
            for guest in guests:
                guest.power_off()
            for guest, machine in itertools.product(self.guests, machines):
                guest.unplug(machine)
            yield
            for machine in machines:
                machine.lose_memory()
                if disk != "intact":
                    machine.replace_disk(disk)
            guests = [guest for guest in guests if not guest.running]
            for guest in guests:
                guest.power_on(guest.machine)

    @contextmanager
    def state_lost(self, host):
        """Its agent's /run is emptied, while the machine and its guests keep running."""
        with self._noted(f"{host.name} loses its state"), self.killed(host):
            yield
            host.empty_run()

    def restart(self, *machines):
        with self.killed(*machines):
            pass

    def reboot(self, *machines, disk="intact"):
        with self.powered_off(*machines, disk=disk):
            pass

    @contextmanager
    def paused(self, machine):
        with self._noted(f"{machine.name} paused"):
            machine.signal(signal.SIGSTOP)
            yield
            machine.signal(signal.SIGCONT)

    def paused_leader(self):
        return self.paused(self._nemesis.members()[0])

    @contextmanager
    def cut(self, machine, *roles):
        peers = [peer for peer in self.cloud.of(*roles) if peer is not machine]
        with self._noted(f"{machine.name} cut from {', '.join(roles)}"), machine.cut(peers):
            yield

    @contextmanager
    def store_outage(self):
        majority = self.random.sample(self.members, len(self.members) // 2 + 1)
        with together(self.killed(member) for member in majority):
            time.sleep(1.5)  # Until the relays know.
            yield

    def set_hold_down(self, before, after):
        """The API servers time it, for the gateways too."""
        for api in self.cloud.of("api"):
            api.command = api.command.replace(f"--hold-down-ms {before}", f"--hold-down-ms {after}")
            self.restart(api)
        time.sleep(1)

    def restore(self, backup, epoch):
        self._restored = True
        with self._noted("restore"):
            self.cloud.on_store(f"restore {backup} --replace --epoch {epoch}")


def _names(machines):
    return ", ".join(machine.name for machine in machines)
