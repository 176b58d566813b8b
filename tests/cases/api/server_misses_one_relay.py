#!/usr/bin/env python3
"""An API server takes what it has not heard for a fact. The controls cut and restart nothing.

cut       a0 loses its way to one of the three relays; a1 still hears that one
move      the same, and a0 is sent a port's present host after its guest has gone to the prepared one
start     a0 restarts
"""

import time

from rig.networks import ARGUMENTS, FLAT, Incomplete, Lab, Post, now, rig


def case():
    lab = Lab(cable=True, hosts=6)
    cloud, api = lab.cloud, lab.api
    network = lab.red.networks[0] if "move" in ARGUMENTS else lab.network("red", "192.168.5.0/24", **FLAT)
    time.sleep(3)
    relay = cloud.relay_of("h0")
    other = next((it for it in cloud.hosts if cloud.relay_of(it) != relay), None)
    if not other:
        raise Incomplete("all hosts follow one relay")
    one, two, spare = lab.vm("red", network, "h0"), lab.vm("red", network, other), lab.port("red", network)
    post = Post(one, two)
    post.require(one, two.ip, two)

    def wrong_answers():
        bound = api.call("PUT", f"/ports/{spare.port}", {"port": {"binding:host_id": "h0"}}, server="a0")
        read = api.call("GET", f"/ports/{one.port}", server="a0")
        if bound.ok:
            lab.edit(spare, "admin", **{"binding:host_id": ""})
        return [bound.body] * (bound.status == 409) + ["DOWN"] * (read.ok and read.body["port"]["status"] == "DOWN")

    if "start" in ARGUMENTS:
        wrong = []
        for _ in range(10):
            if not rig.CONTROL:
                cloud.kill("a0").end()
            began = now()
            while now() < began + 1.5:
                wrong += [(round(now() - began, 2), it) for it in wrong_answers()]
        return wrong, f"{len(wrong)} wrong answers: {wrong[:2]}"
    if not rig.CONTROL:
        cloud.cut("a0", [relay])
    if "move" in ARGUMENTS:
        lab.guests.prepare(two, "h0")
        time.sleep(8)
        lab.guests.resume_on(two, "h0")
        post.require(one, two.ip, two)
        status = api.call("PUT", f"/ports/{two.port}", {"port": {"binding:host_id": other}}, server="a0").status
        cloud.heal()
        time.sleep(20)
        got = post.tally(one, two.ip)
        return (
            two.name not in got,
            f"the PUT got {status}; 20 s after the cut's end, datagrams for the guest reached {got}",
        )
    time.sleep(20)
    post.require(one, two.ip, two)
    wrong = wrong_answers()
    print(cloud.command("status", check=False).stdout)
    return wrong, f"after 20 s a0's /healthz is {cloud.health('a0')[0]}, and it answers {wrong}"


rig.main(case)
