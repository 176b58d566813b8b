"""A site whose power can fail, with a rule that a tenant deletes just before."""

import contextlib
import os
import socket
import sys
import time
from collections.abc import Callable, Iterable

import rig

from cloud import WORK, Fault
from linux import Incomplete, now, open_socket, wait_for

CONTROL = rig.CONTROL
Verdict = tuple[bool, str]
OPEN, GATED = 8977, 7977  # the first stays open, and the second until its rule is deleted
ADDRESS = "198.18.3.100"


class Site(rig.World):
    """A VM and the outside call a server of red's. `first` leads the store."""

    def __init__(self, stores: int = 3, programs: str | None = None, has_word: bool = False) -> None:
        """With `has_word`, the operator has said in advance that no disk goes back."""
        super().__init__(hosts=2, stores=stores, programs=programs, flags={"store": "--auto-give-up"} if has_word else None)
        self.client, self.server = self.guests.create(self.red, 10, "h0"), self.guests.create(self.red, 11, "h1")
        self.guests.wait_until_active(self.client, self.server)
        self.guests.take_over(self.server, ADDRESS)
        self.admit("egress", OPEN)
        self.rule = self.admit("ingress", GATED)
        if not wait_for(lambda: len(self.arrivals()) == 4, 30):
            raise Incomplete(f"before any fault, only these arrive: {self.arrivals()}")
        self.first = self.cloud.leader()
        self.others = [it for it in self.cloud.stores if it != self.first]
        self.off: dict[str, Fault] = {}
        self.confirmed: list[str] = []

    def admit(self, direction: str, port: int) -> str:
        ports = {"port_range_min": port, "port_range_max": port}
        return str(self.api.create("red", "security_group_rule", security_group_id=self.red.group, direction=direction, protocol="udp", **ports)["id"])

    def arrivals(self) -> set[tuple[str, int]]:
        """Whose datagrams reach which of the server's ports, from new sockets."""
        found = set()
        with contextlib.ExitStack() as stack:
            ears = {port: stack.enter_context(open_socket(self.server.ns)) for port in (OPEN, GATED)}
            for port, ear in ears.items():
                ear.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # a child that was just forked may hold the last round's
                ear.bind(("", port))
                ear.setblocking(False)
                for name, ns, address in (("a VM", self.client.ns, self.server.ip), ("the outside", "outside", ADDRESS)):
                    with contextlib.suppress(OSError):
                        stack.enter_context(open_socket(ns, socket.SOCK_DGRAM)).sendto(name.encode(), (address, port))
            time.sleep(0.3)
            for port, ear in ears.items():
                with contextlib.suppress(BlockingIOError):
                    while True:
                        found.add((ear.recv(99).decode(), port))
        return found

    def watch(self, limit: float) -> tuple[list[str], list[str]]:
        """Who is let in at the open port, and who at the gated one. It ends 2 s after both callers get through."""
        seen: set[tuple[str, int]] = set()
        began, end = now(), now() + limit
        while now() < end:
            seen |= self.arrivals()
            if sum(port == OPEN for _, port in seen) == 2:
                end = min(end, now() + 2)
        talk, leak = (sorted(name for name, port in seen if port == it) for it in (OPEN, GATED))
        print(f"{now():7.2f} in {now() - began:.0f} s, allowed: {talk}; forbidden: {leak}", flush=True)
        return talk, leak

    def delete_rule(self) -> None:
        """Returns once the caller has been told, both callers are shut out, and the agents have had time to save that."""
        path = f"/security-group-rules/{self.rule}"
        if not wait_for(lambda: self.api.call("DELETE", path, who="red", server="a1").status in (204, 404), 40):
            raise Incomplete("the rule could not be deleted")
        if not wait_for(lambda: {port for _, port in self.arrivals()} == {OPEN}, 30):
            raise Incomplete("the deletion had no effect")
        time.sleep(3)

    def write(self, limit: float) -> bool:
        def attempt() -> bool:
            reply = self.api.call("POST", "/networks", {"network": {}}, "ledger")
            self.confirmed += [reply.body["network"]["id"]] if reply.ok else []
            return bool(reply.ok)

        return bool(wait_for(attempt, limit, 0.3))

    def lost(self) -> list[str]:
        """The confirmed writes that the API no longer shows."""
        rule = ["the rule's deletion"] if self.api.judged("GET", f"/security-group-rules/{self.rule}").status != 404 else []
        return rule + [it for it in self.confirmed if not self.api.judged("GET", f"/networks/{it}").ok]

    def snapshot(self, *names: str) -> None:
        for name in names:
            pause = self.cloud.pause(name)
            self.cloud.snapshot(name)
            pause.end()

    def cut_power(self, disks: dict[str, str] | None = None, spared: Iterable[str] = ()) -> None:
        """Every machine stops at once, and the underlay is mended. `disks` says which come back "old" or "empty"."""
        names = [it for it in self.cloud.nodes if it not in self.off and it not in spared]
        pauses = [self.cloud.pause(it) for it in names]
        self.off |= {it: self.cloud.reboot(it, (disks or {}).get(it, "intact")) for it in names}
        for fault in pauses + [it for it in self.cloud.faults if it.event["kind"] == "cut"]:
            fault.end()

    def switch_on(self, but: Iterable[str] = ()) -> None:
        for name in [it for it in self.off if it not in but]:
            self.off.pop(name).end()

    def give_up(self, dead: str, member: str) -> bool:
        done = self.cloud.command(f"give-up {dead} --member {self.cloud.nodes[member].ip}:2379 --credentials {WORK}/{member}/keys/credentials", check=False)
        print(f"{now():7.2f} give-up {dead} at {member}: {done.returncode} {done.stdout}{done.stderr}", flush=True)
        return not done.returncode

    def give_up_once_advised(self, dead: str, member: str) -> bool:
        return bool(wait_for(lambda: f"give-up {dead}" in self.cloud.health(member)[1], 30)) and self.give_up(dead, member)

    def show_health(self) -> None:
        for name in (*self.cloud.stores, "r0", "h1", "g0"):
            print(f"        {name}: {self.cloud.health(name)}", flush=True)


def play(*cases: Callable[[], Verdict]) -> None:
    """Plays the case that the first argument names."""
    rig.main(lambda: {it.__name__: it for it in cases}[sys.argv[1]]())


def last_release() -> str:
    return os.path.abspath(os.environ["MG_LAST"])
