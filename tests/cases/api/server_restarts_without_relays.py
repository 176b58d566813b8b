"""Q6: an API server restarts while it reaches no relay. No process is of an older release. The control cuts nothing."""

import time

from rig.trunks import LBAAS, Lab, need, rig, say, wait_for


def case():
    lab = Lab()
    cloud, api = lab.cloud, lab.api
    pool = lab.balancer("red", [])["pools"][0]
    cut = None if rig.CONTROL else cloud.cut("a0", cloud.relays)
    cloud.kill("a0").end()
    need(wait_for(lambda: cloud.healthy("a0"), 30, 0.2), "the server did not open")
    time.sleep(5)
    requests = {
        "member": (f"{LBAAS}/pools/{pool}/members", {"member": {"address": "192.168.0.9", "protocol_port": 80}}, "red"),
        "guest's port": ("/ports", {"port": {"network_id": lab.networks[0]}}, "green"),
        "address group": ("/address-groups", {"address_group": {}}, "red"),
        "network": ("/networks", {"network": {}}, "red"),
    }

    def send(server):
        return {key: api.call("POST", *it, server=server, headers={"Idempotency-Key": key}) for key, it in requests.items()}

    first = send("a0")
    say([it.body for it in first.values() if not it.ok][-1:])
    if cut:
        cut.end()
    time.sleep(5)
    statuses = {key: (first[key].status, it.status) for key, it in send("a1").items()}
    return any(409 in it for it in statuses.values()), f"at first, and repeated on a1 after the fault: {statuses}"


rig.main(case)
