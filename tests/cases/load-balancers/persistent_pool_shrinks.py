"""Q2: a persistent pool has had 70 members and now has 10, of which one goes. The control has had 60."""

import time

from rig.trunks import ECHO, LBAAS, Lab, Nic, call, need, rig, serve, sh


def case():
    lab = Lab()
    nic = Nic(lab, "servers")
    lab.vm("h0", nic)
    made = lab.balancer("red", [], protocols=["TCP"], session_persistence={"type": "SOURCE_IP"})
    path, ports = f"{LBAAS}/pools/{made['pools'][0]}/members", range(ECHO - (60 if rig.CONTROL else 70), ECHO)
    clients = [f"203.0.113.{it}" for it in range(20, 220)]
    sh("ip -batch -", "outside", stdin="".join(f"addr add {it}/24 dev eth0\n" for it in clients))

    def members_of_clients(ports):
        lab.api.must("PUT", path, {"members": [{"address": nic.ip, "protocol_port": it} for it in ports]}, "red")
        time.sleep(3)
        return {it: need(call("outside", "tcp", (made["public"], 80), (it, 0)), "no answer")[0] for it in clients}

    for port in ports:
        serve(nic.ns, str(port), port=port)
    members_of_clients(ports)
    before, after = members_of_clients(ports[-10:]), members_of_clients(ports[-10:-1])
    others = [it for it in clients if before[it] != str(ports[-1])]
    moved = [it for it in others if before[it] != after[it]]
    return moved, f"one of 10 members went, and {len(moved)} of the others' {len(others)} clients changed members"


rig.main(case)
