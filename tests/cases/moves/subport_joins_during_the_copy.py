"""Q1: a subport joins a trunk while QEMU copies the guest's memory. In the control it joins just before the move."""

import time

from rig.trunks import CALLER, ECHO, Lab, Nic, Talk, need, rig, say


def case():
    lab = Lab()
    vm = lab.vm("h0", Nic(lab, "parent"), Nic(lab, "older", 1))
    plain, floating = Nic(lab, "plain", 1), Nic(lab, "floating", 1)
    public = lab.floating_ip(floating.id)["floating_ip_address"]
    run = None if rig.CONTROL else vm.prepare("h1")
    vm.add(plain)
    vm.add(floating)
    vm.wait_until_active()
    talks = {}
    for protocol in ("tcp", "udp"):
        talks |= {f"{protocol} from {it}": Talk(it, protocol) for it in ("parent", "older", "plain", "floating")}
        talks[f"{protocol} to floating"] = Talk("outside", protocol, (public, ECHO), (CALLER, 0))
        talks[f"{protocol} inside"] = Talk("plain", protocol, (vm.parent.ip, ECHO))
    before = {name: need(talk.ask(10), f"no {name} before the move") for name, talk in talks.items()}
    time.sleep(3)
    vm.switch(run or vm.prepare("h1")).end()
    vm.activate("h0")
    vm.wait_until_active()
    lost = [name for name, talk in talks.items() if talk.ask(8) != before[name]]
    say(lab.drops("h1"))
    return lost, f"{len(lost)} of {len(talks)} connections were lost in a prepared move {lost}"


rig.main(case)
