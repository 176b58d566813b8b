"""Q6: a client adds members to a pool by one API server, which is restarted ten times. The control uses the other."""

import collections
import itertools
import time
import uuid

from rig.trunks import LBAAS, Lab, rig, say, spawn


def case():
    lab = Lab()
    path, server = f"{LBAAS}/pools/{lab.balancer('red', [])['pools'][0]}/members", "a1" if rig.CONTROL else "a0"
    statuses, refused = collections.Counter(), []

    def client():
        for number in itertools.count(1):
            body = {"member": {"address": "192.168.0.9", "protocol_port": number}}
            key = {"Idempotency-Key": str(uuid.uuid4())}
            while not (reply := lab.api.call("POST", path, body, "red", server, key)).final:
                time.sleep(0.02)
            statuses[reply.status] += 1
            if not reply.ok:
                say(reply.body)
                refused.append((body, key))
            time.sleep(0.02)

    spawn(client)
    for _ in range(10):
        lab.cloud.kill("a0").end()
        time.sleep(1)
    again = {lab.api.call("POST", path, body, "red", "a1", key).status for body, key in refused}
    return refused, f"10 restarts of a0: {server} answered {dict(statuses)}; the refused ones then got {again} on a1"


rig.main(case)
