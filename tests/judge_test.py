"""Forged records that the promise checker once excused. Each must be caught, and its innocent twin must not."""

import collections
import pathlib
import sys
import unittest

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "contract"))

import judge  # noqa: E402
from history import History  # noqa: E402

PUBLIC, SERVER = "198.18.3.1", "203.0.113.1"


def event(kind, t, **fields):
    return {"e": kind, "t": t, **fields}


def record(*events):
    cloud = event("cloud", 0, stores=["s0"], relays=["r0"], hosts=["h0"], gateways=["g0"], hold_down=2)
    guests = [event("guest", 0, name=name, project=name, ip="192.168.0.11") for name in ("red", "green")]
    kinds = collections.defaultdict(list)
    for it in sorted([cloud, *guests, *events, event("end", 300)], key=lambda it: it["t"]):
        kinds[it["e"]].append(it)
    return kinds


def breaches(check, *events):
    findings = judge.Findings()
    check(History(record(*events)), findings)
    return len(findings.wrong)


def call(t, op, status=200, **fields):
    return event("call", t, **{"end": t + 0.1, "op": op, "status": status, "method": "PUT", "path": "/"} | fields)


def claim(t, guest, status=201):
    return call(t, "claim", status, key=PUBLIC, guest=guest)


def flow(**fields):
    usual = {"source": "red", "target": "outside", "ip": SERVER, "port": 7000, "source_port": 1, "protocol": "udp"}
    return event("flow", 0, flow=1, series="one", short=False, **usual | fields)


def sent(t, n=0, **fields):
    return event("tx", t, flow=1, n=n, **fields)


def arrived(t, n=0, **fields):
    return event("rx", t, flow=1, n=n, **{"way": "Q", "at": "outside", "source": [PUBLIC, 1], "port": 7000} | fields)


class Excuses(unittest.TestCase):
    def test_starvation_excuses_a_deadline_and_no_leak(self):
        for timely, count in (False, 1), (True, 0):
            fact = event("fact", 1, promises=[4], what="", saw=1, wanted=[0], timely=timely)
            others = event("stall", 2, end=100), event("start", 0, node="h0"), event("versions", 0, host="h0", held={})
            self.assertEqual(len(judge.judge(record(fact, *others))["wrong"]), count)

    def test_a_restore_gives_an_address_back_only_to_its_owner_in_the_backup(self):
        story = claim(1, "red"), claim(10, "green"), claim(20, "red"), event("restore", 30, end=31, backup=(5, 6))
        packet = flow(source="outside", target=None, ip=PUBLIC), sent(40)
        for guest, count in ("green", 1), ("red", 0):
            self.assertEqual(breaches(judge.present_owner, *story, *packet, arrived(40, at=guest)), count)

    def test_a_restore_ends_the_claim_that_it_erases_once_the_gateways_can_know(self):
        story = claim(1, "red"), claim(10, "green"), event("restore", 30, end=31, backup=(5, 6))
        packet = flow(source="outside", target=None, ip=PUBLIC), sent(40), arrived(40, at="green")
        cut = event("fault", 20, end=50, node="g0", others=["r0"]) | {"kind": "cut"}
        self.assertEqual(breaches(judge.present_owner, *story, *packet), 1)
        self.assertEqual(breaches(judge.present_owner, *story, *packet, cut), 0)

    def test_a_backup_may_hold_what_an_earlier_restore_gave_back(self):
        restores = event("restore", 30, end=31, backup=(5, 6)), event("restore", 60, end=61, backup=(35, 36))
        claims = claim(1, "red"), claim(10, "green"), claim(50, "green")
        packet = flow(source="outside", target=None, ip=PUBLIC), sent(70), arrived(70, at="red")
        self.assertEqual(breaches(judge.present_owner, *restores, *claims, *packet), 0)

    def test_a_flow_whose_guest_goes_on_sending_is_not_idle(self):
        first = flow(), sent(1), arrived(1), event("ok", 1, flow=1, n=0, sent=1)
        second = sent(200, 2), arrived(200, 2, source=[PUBLIC, 2])
        self.assertEqual(breaches(judge.one_translation, *first, sent(100, 1), *second), 1)
        self.assertEqual(breaches(judge.one_translation, *first, sent(100, 1, pushed=True), *second), 0)

    def test_a_replay_excuses_no_loop_and_no_late_packet(self):
        story = flow(), event("replay", 200), sent(1, length=600)
        hop = event("hop", 1, length=600, sender="h0", to="g0")
        self.assertEqual([breaches(judge.no_loops, *story, *[hop] * count) for count in (1, 2)], [0, 1])
        self.assertEqual([breaches(judge.no_late_packets, *story, arrived(t)) for t in (2, 9)], [0, 1])

    def test_only_a_packet_of_other_ports_is_no_tracer(self):
        story = flow(), *[sent(n, n, length=600) for n in range(4)], *[event("hop", n, length=600, sender="h0", to="h1", ports=["a", "b"]) for n in range(4)]
        for ports, count in (["a", "b"], 1), (["a", "c"], 1), ([], 1), (["c"], 0):
            self.assertEqual(breaches(judge.no_loops, *story, *[event("hop", 3.5, length=600, sender="g0", to="h2", ports=ports)] * 2), count)

    def test_in_an_outage_only_an_early_read_beside_most_members_may_succeed(self):
        cloud = event("cloud", -1, stores=["s0", "s1", "s2"])

        def outage(kind, others=("s0", "s1", "s2")):
            return [event("fault", 10, held=10, ending=20, end=20, node=node, others=others) | {"kind": kind} for node in ("s0", "s1")]

        for faults, t, method, count in (
            (outage("cut"), 11, "GET", 0), (outage("cut"), 14, "GET", 1), (outage("cut"), 11, "PUT", 1),
            (outage("cut", ("s0", "s1", "s2", "a0")), 11, "GET", 1), (outage("kill"), 11, "GET", 1), (outage("pause"), 11, "GET", 1),
        ):
            self.assertEqual(breaches(judge.outage_refuses_writes, cloud, *faults, call(t, "list", method=method, server="a0")), count)

    def test_only_a_loss_of_flows_under_a_connection_excuses_its_reset(self):
        story = flow(protocol="tcp") | {"t": 5}, event("place", 0, guest="red", host="h0", how="boot")
        reset = event("reset", 20, flow=1, error="Connection reset by peer")
        for t, node, kind, count in (10, "h0", "lose_state", 0), (10, "h0", "kill", 1), (10, "h1", "reboot", 1), (1, "h0", "reboot", 1), (30, "h0", "reboot", 1):
            fault = event("fault", t, end=t + 1, node=node) | {"kind": kind}
            self.assertEqual(breaches(judge.no_resets, *story, fault, reset), count)
            self.assertEqual(breaches(judge.no_resets, *story, fault, reset | {"error": "the stream holds b'x'"}), 1)

    def test_a_loss_on_a_host_that_did_not_hold_the_connection_excuses_no_reset(self):
        places = [event("place", t, guest="red", host=host, how="resume") for t, host in ((0, "h0"), (10, "h1"))]
        story = flow(protocol="tcp"), *places, event("reset", 20, flow=1, error="Connection reset by peer")
        for answered, t, node, count in (9, 15, "h0", 0), (11, 15, "h0", 1), (4, 9.5, "h1", 0), (4, 5, "h1", 1), (14, 15, "h1", 0), (17, 15, "h1", 1):
            fault = event("fault", t, end=t + 1, node=node) | {"kind": "lose_state"}
            self.assertEqual(breaches(judge.no_resets, *story, fault, event("ok", answered, flow=1, n=0, sent=answered)), count)

    def test_a_write_is_ordered_among_its_own_tenants(self):
        for book, count in ("red", 1), ("green", 0):
            writes = call(1, "create", book="red", version=[0, 9]), call(2, "delete", book=book, version=[0, 5])
            self.assertEqual(breaches(judge.writes_are_ordered, *writes), count)

    def test_a_refused_claim_gives_no_address(self):
        for status, count in (409, 1), (504, 0):
            self.assertEqual(breaches(judge.own_public_address, claim(0, "red", status), flow(), arrived(1)), count)

    def test_a_host_may_lack_a_tenant_only_once_its_port_may_be_gone(self):
        bind = call(1, "bind", path="/v2.0/ports/1", key="red", host="h0", tenant=7, version=[0, 1])
        empty = event("versions", 10, end=10, host="h0", held={})
        self.assertEqual(breaches(judge.tenants_arrive, bind, empty), 1)
        self.assertEqual(breaches(judge.tenants_arrive, bind, call(9, None, path="/v2.0/ports/1"), empty), 0)

    def test_a_reply_needs_its_rule_too(self):
        gate = event("gate", 0, key=1, side="egress", source="red", target="outside")
        story = gate, flow(gate=1), sent(1, pushed=True), arrived(1, way="R")
        self.assertEqual(breaches(judge.rules_bind, *story), 1)
        self.assertEqual(breaches(judge.rules_bind, *story, call(0, "open", key=1)), 0)

    def test_a_reply_comes_from_the_port_that_was_asked(self):
        for port, count in (7001, 1), (7000, 0):
            reply = arrived(1, way="R", at="red", port=1, source=[SERVER, port])
            self.assertEqual(breaches(judge.right_receiver, flow(), sent(1), reply), count)


if __name__ == "__main__":
    unittest.main()
