"""The start after a power cut that a store member does not survive: no forbidden packet arrives, and no confirmed write is lost."""

import sys
import time

from rig.power import ADDRESS, CONTROL, Site, Verdict, last_release, play

from linux import Incomplete, sh, spawn, wait_for


def ends_well(site: Site, leaks: list[str], faults: dict[str, bool]) -> Verdict:
    """Every machine returns. `faults` says what has gone wrong so far."""
    site.switch_on()
    has_writes = site.write(30)
    talk, leak = site.watch(20)
    site.show_health()
    lost = site.lost() if has_writes else []
    faults |= {f"forbidden packets came from {leaks}": bool(leaks), f"with all back, forbidden packets come from {leak}": bool(leak)}
    faults |= {"with all back, no write works": not has_writes, "with all back, VMs are dark": len(talk) < 2, f"lost: {lost}": bool(lost)}
    found = [name for name, is_so in faults.items() if is_so]
    return bool(found), "; ".join(found) or "no forbidden packet arrived, and no confirmed write was lost"


def strand_writes(site: Site, each: int) -> None:
    """The leader is cut off with a0, through which several projects then try so many writes each."""
    site.cloud.cut("a0", [*site.others, "a1"])
    projects = (*["red"] * 3 * ("same-tenant" in sys.argv), "green", "blue", "ledger", "spare", "admin")
    for who in projects:
        site.api.judged("POST", "/networks", {"network": {}}, who, "a0")
    site.cloud.cut(site.first, [it for it in site.cloud.nodes if it != "a0"])
    for who in projects * each:
        spawn(site.api.call, "POST", "/networks", {"network": {}}, who, "a0")
        time.sleep(0.005)


def lagging() -> Verdict:
    """One member lags, the leader dies with a relay and a gateway, and agents' disks are old or empty. The power fails twice more."""
    site = Site()
    dead, (behind, current) = [site.first, "r0", "g0"], site.others
    site.snapshot(*site.cloud.agents)
    site.cloud.cut(behind)
    site.write(30)
    site.delete_rule()
    site.cut_power({"h0": "empty", "h1": "old", "g1": "old", "g2": "old"})
    site.switch_on(but=dead)
    talk, leaks = site.watch(60)
    site.cut_power({"h1": "old", "g1": "empty"})
    site.switch_on(but=dead)
    again, more = site.watch(60)
    site.show_health()
    faults = {"dark after the first cut": len(talk) < 2, "dark after the second cut": len(again) < 2}
    faults["no writes after give-up"] = not (site.give_up(site.first, behind) and site.write(30))
    site.cut_power()
    site.switch_on(but=dead)
    third, most = site.watch(60)
    faults |= {"dark after the third cut": len(third) < 2, "no writes after the second give-up": not (site.give_up(site.first, current) and site.write(30))}
    return ends_well(site, leaks + more + most, faults)


def old_and_lagging() -> Verdict:
    """One disk is old, one member lagged, and the third is dead. Only one gateway's disk has the deletion.

    With `host` it is one host's, and the gateways start once the members know of that.
    """
    site = Site()
    (behind, old), witness = site.others, "h0" if "host" in sys.argv else "g2"
    site.snapshot(old, *site.cloud.agents)
    site.cloud.cut(behind)
    site.write(30)
    site.delete_rule()
    site.cut_power({it: "old" for it in (old, *site.cloud.agents) if it != witness})
    site.switch_on(but=[site.first, *(site.cloud.gateways if witness == "h0" else ())])
    if witness == "h0" and not wait_for(lambda: any("agents hold writes" in site.cloud.health(it)[1] for it in site.others), 40):
        raise Incomplete("the members did not hear of the host's disk")
    site.switch_on(but=[site.first])
    _, leaks = site.watch(20)
    site.show_health()
    faults = {f"give-up at {it} was obeyed": site.give_up(site.first, it) for it in site.others}
    return ends_well(site, leaks, faults)


def deposed_leader() -> Verdict:
    """A leader is cut off with writes that never commit, while the others delete the rule. One of those dies, and the other's disk is old.

    Every agent's disk has the deletion, or with `empty-hosts` every gateway's. With `same-tenant` the stranded writes are also red's.
    With `give-up` the operator tries that. Control: the leader is cut off with no write under way.
    """
    site = Site()
    cloud, (old, dead) = site.cloud, site.others
    site.snapshot(old)
    strand_writes(site, 0 if CONTROL else 4)
    site.delete_rule()
    site.cut_power({old: "old"} | dict.fromkeys(cloud.hosts if "empty-hosts" in sys.argv else (), "empty"))
    site.switch_on(but=[dead])
    _, leaks = site.watch(15)
    site.show_health()
    faults = {"give-up was obeyed": site.give_up(dead, site.first)} if "give-up" in sys.argv else {}
    return ends_well(site, leaks, faults)


def five() -> Verdict:
    """Of five members two lag and two stay dead. The operator follows the runbook."""
    site = Site(stores=5)
    dead, behind = [site.first, site.others[0]], site.others[1:3]
    for name in behind:
        site.cloud.cut(name)
    site.write(30)
    site.delete_rule()
    site.cut_power(dict.fromkeys(site.cloud.agents, "empty"))
    site.switch_on(but=dead)
    talk, leaks = site.watch(60)
    site.show_health()
    site.give_up(" ".join(dead), site.others[3])
    return ends_well(site, leaks, {"dark": len(talk) < 2, "no writes after give-up": not site.write(20)})


def beside_the_last_release() -> Verdict:
    """The hosts and one member run the last release. With `old`, a disk is old and only the hosts' disks have the deletion."""
    site = Site(programs=last_release())
    cloud, (behind, other) = site.cloud, site.others
    for name in (*site.others, *cloud.relays, *cloud.apis, *cloud.gateways):
        down = cloud.kill(name)
        cloud.nodes[name].bin = f"{cloud.project}/bin"
        down.end()
        if not wait_for(lambda name=name: cloud.healthy(name), 60):
            raise Incomplete(f"{name} did not start")
    cloud.bin = f"{cloud.project}/bin"
    rolled_back = (other, *cloud.gateways) if "old" in sys.argv else ()
    site.snapshot(*rolled_back)
    cloud.cut(behind)
    site.write(30)
    site.delete_rule()
    site.cut_power(dict.fromkeys(rolled_back, "old"))
    site.switch_on(but=[site.first])
    talk, leaks = site.watch(20 if rolled_back else 60)
    site.show_health()
    is_obeyed = site.give_up(site.first, other)
    faults = {"give-up was obeyed": is_obeyed} if rolled_back else {"dark": len(talk) < 2, "no writes after give-up": not site.write(30)}
    return ends_well(site, leaks, faults)


def rollback_after_probation() -> Verdict:
    """A member's disk goes back to how it was during its probation, without a reboot. Only it and a dead one had the deletion."""
    site = Site()
    cloud, (behind, old) = site.cloud, site.others
    node = cloud.nodes[old]
    cloud.reboot(old).end()
    wait_for(lambda: "etcd" in sh(f"ps -o comm= --ppid {node.process.pid}", check=False), 30, 0.01)
    site.snapshot(old)
    if not wait_for(lambda: cloud.healthy(old), 60):
        raise Incomplete("the probation did not end")
    apart = cloud.cut(behind)
    site.write(30)
    site.delete_rule()
    site.off[site.first] = cloud.reboot(site.first)
    with cloud.lock:
        process, node.process = node.process, None
    put_back = f"cp -a --sparse=always {node.home}/old/data/. {node.disk}/data/"  # into the same inodes
    if "running" in sys.argv:
        sh(put_back)
    process.terminate()
    process.wait()
    if "running" not in sys.argv:
        sh(put_back)
    cloud.start(old)
    apart.end()
    has_written = site.write(12)
    site.show_health()
    return ends_well(site, site.watch(5)[1], {"the old disk and the lagging member took a write": has_written})


def latecomers() -> Verdict:
    """Long after the others, a host boots, then the relays restart, and then a gateway and a host reboot. Arguments name machines that keep their power."""
    site = Site()
    site.cloud.cut(site.others[0])
    site.delete_rule()
    site.cut_power(spared=[{"member": site.others[0]}.get(it, it) for it in sys.argv[2:]])
    site.switch_on(but=[site.first, "h1"])
    time.sleep(25)
    site.switch_on(but=[site.first])
    talk, leaks = site.watch(40)
    for name in site.cloud.relays:
        site.cloud.kill(name).end()
    for name in ("g0", "h0"):
        site.cloud.reboot(name, "empty").end()
    again, more = site.watch(40)
    site.show_health()
    return ends_well(site, leaks + more, {"the late host is dark": len(talk) < 2, "dark after the relays' restart": len(again) < 2})


def no_router() -> Verdict:
    """One disk is old, one member lagged, and the third is dead. Gateways' disks are intact, and hosts' empty. The project has no router."""
    site = Site()
    behind, old = site.others
    site.guests.release(ADDRESS)
    for port in site.api.must("GET", f"/ports?device_id={site.red.router}&device_owner=network:router_interface")["ports"]:
        site.api.must("PUT", f"/routers/{site.red.router}/remove_router_interface", {"port_id": port["id"]}, "red")
    site.api.must("DELETE", f"/routers/{site.red.router}", who="red")
    time.sleep(12)  # until the store has nothing more to write
    site.snapshot(old)
    site.cloud.cut(behind)
    site.delete_rule()
    time.sleep(10)
    site.cut_power({old: "intact" if CONTROL else "old"} | dict.fromkeys(site.cloud.hosts, "empty"))
    site.switch_on(but=[site.first])
    _, leaks = site.watch(15)
    site.show_health()
    return bool(leaks), f"forbidden packets came from {leaks}"


def address() -> Verdict:
    """The server's address goes to another project while a member lags. Gateways come back on disks from before that."""
    site = Site()
    heir = site.guests.create(site.green, 11, "h0")
    site.delete_rule()
    site.snapshot(*site.cloud.agents)
    site.cloud.cut(site.others[0])
    site.guests.take_over(heir, ADDRESS)
    site.cut_power(dict.fromkeys(site.cloud.agents, "old"))
    site.switch_on(but=[site.first])
    talk, _ = site.watch(20)
    return talk != ["a VM"], f"the former project's server hears: {talk}"


def pinned_tail() -> Verdict:
    """The interim copy ends in writes that never committed. After a second cut, the member that has them is the dead one. No disk is old."""
    site = Site()
    site.delete_rule()
    site.cloud.cut(site.others[0], site.others)  # so that they elect nobody
    strand_writes(site, 0 if CONTROL else 4)
    time.sleep(1)
    site.cut_power()
    site.switch_on(but=[site.others[1]])
    talk, leaks = site.watch(30)
    site.cut_power()
    site.switch_on(but=[site.first])
    again, more = site.watch(30)
    site.show_health()
    return ends_well(site, leaks + more, {"dark after the first cut": len(talk) < 2, "dark after the second cut": len(again) < 2})


def returns_after_give_up() -> Verdict:
    """A leader with writes that never committed is given up. It returns after a second cut, which another member does not survive."""
    site = Site()
    site.delete_rule()
    strand_writes(site, 4)
    site.cut_power()
    site.switch_on(but=[site.first])
    talk, leaks = site.watch(30)
    faults = {"dark after the first cut": len(talk) < 2, "no writes after give-up": not (site.give_up(site.first, site.others[0]) and site.write(30))}
    site.cut_power()
    site.switch_on(but=[site.others[0]])
    again, more = site.watch(30)
    site.show_health()
    faults["dark after the second cut"] = len(again) < 2
    faults["no writes after the second give-up"] = not (site.give_up(site.others[0], site.first) and site.write(30))
    return ends_well(site, leaks + more, faults)


play(
    lagging, old_and_lagging, deposed_leader, five, beside_the_last_release, rollback_after_probation,
    latecomers, no_router, address, pinned_tail, returns_after_give_up,
)
