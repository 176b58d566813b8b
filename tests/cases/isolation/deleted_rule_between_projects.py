"""Two projects share a network, and one deletes its rule while the server's host is behind. The other's VMs must be shut out.

stale_relay: the host reaches only a relay that has lost the store. no_carrier: it reaches no relay, and no peer carries its stream.
both: it has that relay, and no carrier.
"""

import time

from rig.clients import Incomplete, Lab, call, now, play, serve, until, wait_for

Verdict = tuple[bool, str]


def shut_out(has_relay: bool, has_carrier: bool) -> Verdict:
    lab = Lab(hosts=3, gateways=2)
    cloud = lab.cloud
    shared = lab.network("admin", "10.7.1.0/24", network=lab.api.create("admin", "network", shared=True)["id"])
    group = lab.api.create("red", "security_group")["id"]
    rule = lab.api.create("red", "security_group_rule", security_group_id=group, direction="ingress")["id"]
    server = lab.vm("red", shared, "h1", security_groups=[group])
    callers = {host: lab.vm("green", shared, host) for host in ("h0", "h1")}
    serve(server.ns, "server", 5432)

    def admitted() -> list[str]:
        return [host for host, it in callers.items() if call(it.ns, server.ip, 5432, udp=True, limit=0.5)]

    if not until(lambda: len(admitted()) == 2, 20):
        raise Incomplete("the callers are not let in")
    (cloud.cut if has_carrier else cloud.deafen)("h1", cloud.relays[has_relay:])
    if has_relay:
        wait_for(lambda: cloud.relay_of("h1") == "r0", 20)
        time.sleep(2)
        cloud.cut("r0", cloud.stores + cloud.apis)
    lab.api.must("DELETE", f"/security-group-rules/{rule}", who="red")
    began, last = now(), {}
    while (asked := now() - began) < 12:
        last |= dict.fromkeys(admitted(), round(asked, 1))
    cloud.kill("h1").end()
    while (asked := now() - began) < 20:
        last |= dict.fromkeys(admitted(), round(asked, 1))
    return any(last.get(it, 0) > 10 for it in callers), f"seconds from the deletion to the last answer, with the agent's restart at 12: {last}"


def stale_relay() -> Verdict:
    return shut_out(has_relay=True, has_carrier=True)


def no_carrier() -> Verdict:
    return shut_out(has_relay=False, has_carrier=False)


def both() -> Verdict:
    return shut_out(has_relay=True, has_carrier=False)


play(stale_relay, no_carrier, both)
