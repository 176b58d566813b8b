"""The cloud of services.py, and a record of each judgement by its row of the promises."""

import json
import socket
import sys
import time
import traceback

from rig import services
from rig.services import Incomplete, drain, mac_bytes, now, rig, sniffer, udp

from guests import Place

OUTSIDE = Place("outside", services.OTHER_SERVER, services.OTHER_SERVER)
PARTS, BROKEN, FAILED = [], [], []


class Lab(services.Lab):
    def status_of(self, method, path, body=None, who="red", **more):
        return self.api.judged(method, path, body, who, **more).status

    def show(self, kind, id, who="admin"):
        return self.api.must("GET", f"/{kind}s/{id}", who=who)[kind]

    def open_vm(self, project, network, host, **more):
        groups = self.__dict__.setdefault("groups", {})
        groups[project] = groups.get(project) or self.group(project)
        guest = self.vm(project, network, host, security_groups=[groups[project]], **more)
        self.applied()
        return guest

    def share(self, owner, network, guest):
        policy = {"object_type": "network", "object_id": network.id, "action": "access_as_shared"}
        self.api.must("POST", "/rbac-policies", {"rbac_policy": policy | {"target_tenant": guest}}, owner)

    def run(self, words):
        return self.cloud.command(words, check=False)


def note(row, verdict, what, evidence):
    print("ROW", json.dumps({"row": row, "verdict": verdict, "what": what, "evidence": evidence[:700]}), flush=True)


def judge(row, what, saw, *wanted):
    """`wanted` lists the values that keep the promise, or is one function that says so."""
    kept = wanted[0](saw) if callable(wanted[0]) else saw in wanted
    if not kept:
        BROKEN.append(f"{row}: {what}: {saw!r}")
    note(row, "held" if kept else "broken", what, repr(saw) + ("" if kept else f", not {wanted!r}"))
    return kept


def part(*rows):
    def register(function):
        function.rows = rows
        PARTS.append(function)
        return function

    return register


def play(make):
    """Plays the parts that the arguments name, or else all, in one cloud."""

    def case():
        lab = make()
        for one in [it for it in PARTS if it.__name__ in sys.argv[1:]] or PARTS:
            began = time.monotonic()
            try:
                one(lab)
            except Exception as error:
                traceback.print_exc(file=sys.stdout)
                FAILED.append(one.__name__)
                for row in one.rows:
                    note(row, "error", one.__name__, repr(error))
            if lab:
                lab.cloud.heal()
            print(f"{one.__name__} took {time.monotonic() - began:.0f} s", flush=True)
        if lab:
            exits = [it for it in lab.record.events if it["e"] == "exit"]
            judge(66, "processes that ended by themselves", exits, [])
        if FAILED and not BROKEN:
            raise Incomplete(f"could not play {FAILED}")
        return BROKEN, "; ".join(BROKEN)[:600] or "every judgement"

    rig.main(case)


def passes(source, target, address=None, port=7000, count=3, bind="0.0.0.0", wait=0.3):
    """The source addresses of those of `count` datagrams that arrive."""
    address = address or target.ip
    anywhere = "::" if ":" in address else "0.0.0.0"
    with udp(target.ns, anywhere, port) as sink, udp(source.ns, anywhere if bind == "0.0.0.0" else bind) as sock:
        for _ in range(count):
            sock.sendto(b"x", (address, port))
            time.sleep(0.02)
        time.sleep(wait)
        return [it[1][0] for it in drain(sink)]


def frame(to, source, packet, kind=b"\x08\0"):
    return mac_bytes(to) + mac_bytes(source) + kind + packet


def arp(mac, address):
    ends = mac_bytes(mac) + socket.inet_aton(address) + bytes(6) + socket.inet_aton(address)
    return frame("ff:ff:ff:ff:ff:ff", mac, bytes.fromhex("0001080006040001") + ends, b"\x08\x06")


def inject(guest, *frames):
    with sniffer(guest.ns, "eth0") as wire:
        for one in frames:
            wire.send(one)
    time.sleep(0.3)


def policy(lab, shared=True, **rules):
    made = lab.api.must("POST", "/qos/policies", {"policy": {"name": "q", "shared": shared}})["policy"]["id"]
    for kind, rule in rules.items():
        lab.api.must("POST", f"/qos/policies/{made}/{kind}_rules", {f"{kind}_rule": rule})
    return made


def rate(source, target, address=None, port=7000, segments=1, noise=None):
    """How many 1,000-byte datagrams arrive in a second, of about 3,000."""
    with udp(target.ns, "0.0.0.0", port) as sink, udp(source.ns) as sock:
        sock.setsockopt(socket.SOL_UDP, 103, 972)
        began = now()
        for n in range(0, 6000, segments):
            time.sleep(max(0, began + n / 3000 - now()))
            sock.sendto(bytes(972 * segments), (address or target.ip, port))
            if noise:
                sock.sendto(bytes(972), (target.ip, noise))
        return round(len(drain(sink)) / (now() - began))


def marks(source, target):
    with sniffer(target.ns, "eth0") as wire, sniffer(None, source.host) as underlay:
        passes(source, target)
        inner = {it[15] >> 2 for it, _ in drain(wire) if it[12:14] == b"\x08\0" and it[36:38] == b"\x1bX"}
        return inner, {it[15] >> 2 for it, _ in drain(underlay) if it[12:14] == b"\x08\0"} - {48}


def near(wanted):
    return lambda saw: 0.75 * wanted <= saw <= 1.15 * wanted
