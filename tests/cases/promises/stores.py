#!/usr/bin/env python3
"""Five store members with damaged and empty disks, forced starts, and nine relays."""

import pathlib
import random
import subprocess
import time

from rig.episodes import Lab, judge, part, play
from rig.services import WORK, now, spawn, wait_for

SAVED = set()


def save(lab, count):
    SAVED.update(
        lab.api.create("spare", "network", name=f"precious-{random.getrandbits(40)}")["name"] for _ in range(count)
    )


def listed(lab):
    reply = lab.api.call("GET", "/networks?project_id=spare&fields=name")
    return {it["name"] for it in reply.body["networks"]} == SAVED if reply.ok else None


def voters(lab, name):
    node = lab.cloud.nodes[name]
    keys = f"{node.home}/keys/credentials"
    line = f"curl -s -m 1 --noproxy * --cacert {keys}/ca.pem --cert {keys}/cert.pem --key {keys}/key.pem --http2"
    line += " -H content-type:application/grpc -H te:trailers --data-binary @-"
    url = f"https://{node.ip}:2379/etcdserverpb.Cluster/MemberList"
    message = subprocess.run([*line.split(), url], input=bytes(5), capture_output=True).stdout[5:]
    members = [list(fields(it)) for number, it in fields(message) if number == 2]
    return sum((5, 1) not in it for it in members) if members else None


def fields(message):
    """A protobuf message's numbers and texts."""
    stream = iter(message)

    def number():
        value = shift = 0
        for byte in stream:
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    while key := number():
        yield key >> 3, bytes(next(stream) for _ in range(number())) if key & 7 == 2 else number()


@part(142)
def nine_relays(lab):
    cloud, node = lab.cloud, lab.cloud.nodes["h0"]
    network = lab.network("red", "172.20.1.0/24")
    lab.open_vm("red", network, "h0")
    node.relays = ",".join([cloud.addresses(cloud.relays, 9697), *(f"10.0.2.{n}:9697" for n in range(11, 17))])
    lab.restart("h0")
    for turn in range(6):
        time.sleep(4)
        own = cloud.relay_of("h0")
        working = random.choice([it for it in cloud.relays if it != own])
        faults = [
            (cloud.pause if turn % 2 else lambda it: cloud.cut(it, ["h0"]))(it) for it in cloud.relays if it != working
        ]
        body = {"security_group_id": lab.groups["red"], "direction": "ingress", "protocol": 140 + turn}
        write, began = lab.api.insist("POST", "/security-group-rules", {"security_group_rule": body}, "red"), now()
        wait_for(lambda: lab.guests.has_applied("h0", write), 10, 0.02)
        judge(142, "seconds until a change arrives", round(now() - began, 2), lambda it: it < 3)
        for fault in faults:
            fault.end()


@part(133)
def empty_disks(lab):
    seen, going = set(), [True]

    def watch():
        while going:
            seen.add(voters(lab, random.choice(lab.cloud.stores)))

    save(lab, 20)
    spawn(watch)
    for _ in range(3):
        faults = [lab.cloud.reboot(it, "empty") for it in random.sample(lab.cloud.stores, 2)]
        save(lab, 5)
        for fault in faults:
            fault.end()
        lab.well(*lab.cloud.stores)
        wait_for(lambda: {voters(lab, it) for it in lab.cloud.stores} == {5}, 20)
    going.clear()
    judge(133, "counts of voters while two at a time are replaced", seen - {None}, {4, 5}, {5})
    judge(20, "saved names", listed(lab), True)


@part(132)
def damage(lab):
    for fail in (lab.cloud.kill, lab.cloud.reboot):
        victim = lab.cloud.leader()
        fault = fail(victim)
        time.sleep(1)
        file = next(pathlib.Path(lab.cloud.nodes[victim].disk).rglob("db"))
        file.write_bytes(file.read_bytes().replace(b"precious", b"damaged!"))
        fault.end()
        answers = set()
        for _ in range(3):
            for name in lab.cloud.apis:
                lab.cloud.kill(name).end()
            end = now() + 4
            while now() < end:
                answers.add(listed(lab))
                time.sleep(0.1)
        judge(132, f"lists after a {fail.__name__} with damage", answers - {None}, {True})
        lab.well(*lab.cloud.control)
        judge(
            132,
            "it is replaced",
            b"damaged!" in next(pathlib.Path(lab.cloud.nodes[victim].disk).rglob("db")).read_bytes(),
            False,
        )


@part(316)
def forced(lab):
    def force(name, flags=""):
        member = f"--member {lab.cloud.nodes[name].ip}:2379 --credentials {WORK}/s0/keys/credentials"
        return lab.run(f"force-start {member} {lab.cloud.fleet_flag()} {flags}").returncode != 0

    for flags in ("", "--alone"):
        fault = lab.cloud.reboot("s0")
        save(lab, 3)
        fault.end()
        judge(316, f"force-start {flags} beside a majority fails", force("s0", flags), True)
        lab.well(*lab.cloud.control)
        judge(316, "with no effect", listed(lab), True)
    behind = [lab.cloud.reboot(it) for it in ("s0", "s1")]
    save(lab, 3)
    dead = [lab.cloud.kill(it) for it in ("s3", "s4")]
    for fault in [*behind, lab.cloud.reboot("s2")]:
        fault.end()
    time.sleep(3)
    print("forced:", [force(it) for it in ("s0", "s1")])
    time.sleep(3)
    judge(316, "the list after shorter logs were forced beside a longer one", listed(lab), None, True)
    for fault in dead:
        fault.end()
    lab.well(*lab.cloud.control)
    judge(316, "and once all are back", listed(lab), True)
    for fault in [lab.cloud.reboot(it, "empty") for it in lab.cloud.stores]:
        fault.end()
    lab.well(*lab.cloud.stores)
    judge(316, "init in a wiped store fails", lab.run("init").returncode != 0, True)
    for fault in [lab.cloud.reboot(it, "empty") for it in lab.cloud.apis + lab.cloud.relays]:
        fault.end()
    time.sleep(3)
    judge(316, "also if only the agents know", lab.run("init").returncode != 0, True)


play(lambda: Lab(hosts=1, stores=5))
