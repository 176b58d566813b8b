#!/usr/bin/env python3
"""A host loses its table while one gateway is dead. A UDP socket with an open flow goes on sending.
The first three controls kill no gateway, and the last leaves the early datagram out.

    floating   its VM got a floating IP after the stream began. The gateway that carries the stream stays well.
    quiet      it has had one exchange, 30 s before the loss. The gateway that carried that stays well.
    nameless   its guest's boot was never reported, so the life in its run's name is zero. The gateway that carries the stream stays well.
    dispute    its first datagram, 35 s before the stream, got no answer. The gateway that carried both is back after 140 s.
"""

import sys
import time

from rig.nat import ECHO, carrier, make_lab, need, now, rig, sh, watch


def case():
    lab = make_lab(hosts=1)
    vm = lab.vm("h0")
    if "nameless" in sys.argv:
        vm.save()
        vm.run.life = 0
        vm.resume()
    need(vm.seen_as("udp", 10), "no NAT")
    talk, history, is_dispute = vm.talk("udp"), [], "dispute" in sys.argv
    if is_dispute and not rig.CONTROL:
        sh(
            f"nft 'add table ip t; add chain ip t c {{ type filter hook input priority 0; }}; add rule ip t c udp dport {ECHO} drop'",
            "outside",
        )
        talk.ask(0.1)
        time.sleep(35)
        sh("nft delete table ip t", "outside")
        neighbour = lab.vm("h0")  # a busy host sweeps its table
        for port in range(20000, 20300):
            neighbour.seen_as("udp", port=port)
    first = need(talk.ask(), "no NAT")
    if "floating" in sys.argv:
        lab.floating_ip(vm.ports[0])
    if "quiet" in sys.argv:
        history.append((round(now()), first))
        time.sleep(30)
    else:
        watch(talk, now() + 3, history)
    used = carrier(lab, vm.talk("udp"))
    victim = used if is_dispute else next(it for it in lab.cloud.gateways if it != used)
    dead = (is_dispute or not rig.CONTROL) and lab.cloud.kill(victim)
    lab.cloud.lose_state("h0").end()
    lost = now()
    if is_dispute:
        watch(talk, lost + 140, history)
        dead.end()
    watch(talk, now() + 15 if rig.CONTROL else lost + 203, history)
    return {it for _, it in history} - {
        first,
        None,
    }, f"{used} carried it, the table was lost at {lost:.0f} s, and the server saw it as {history}"


rig.main(case)
