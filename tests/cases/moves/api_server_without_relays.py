"""Q5: one API server reaches the store, and no relay. The control cuts nothing.

With "move", that server is sent a port's present `binding:host_id` after the guest has gone to its prepared host.
"""

import sys
import time

from rig.trunks import ECHO, Lab, Nic, call, need, rig, say


def case():
    lab = Lab()
    cloud, api, nics = lab.cloud, lab.api, [Nic(lab, name) for name in ("one", "two")]
    vms = [lab.vm(host, nic) for host, nic in zip(cloud.hosts, nics, strict=False)]
    if not rig.CONTROL:
        cloud.cut("a0", cloud.relays)
    if "move" in sys.argv:
        vms[0].switch(vms[0].prepare("h2")).end()
        time.sleep(5)
        need(call("one", "tcp", (nics[1].ip, ECHO)), "the guest does not talk on its new host")
        status = api.call("PUT", vms[0].path, {"port": {"binding:host_id": "h0"}}, server="a0").status
        cloud.heal()
        time.sleep(1)
        answer = call("one", "tcp", (nics[1].ip, ECHO), limit=20)
        return not answer, f"the PUT got {status}, and in 20 s after the cut's end the guest's call got {answer}"
    time.sleep(20)
    need(call("one", "tcp", (nics[1].ip, ECHO)), "the VMs do not talk")
    say([line for line in cloud.command("status", check=False).stdout.splitlines() if "PROBLEM" in line])
    agents, ports = (api.call("GET", it, server="a0") for it in ("/agents?alive=false", "/ports?status=DOWN"))
    dead = [it["host"] for it in agents.body["agents"]] if agents.ok else []
    down = [it for it in ports.body["ports"] if it["id"] in {nic.id for nic in nics}] if ports.ok else []
    say(api.call("GET", "/meshgate/v1/wait?timeout_ms=2000", server="a0").body)
    health = cloud.health("a0")[0]
    return dead or down, f"a0 lists {len(down)} working ports as DOWN and {dead} as dead; its /healthz is {health}"


rig.main(case)
