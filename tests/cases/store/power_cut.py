"""The start after a power cut that a store member does not survive: no forbidden packet arrives, and no confirmed write is lost."""

import os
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
    site = Site(has_word=True)
    dead, behind = [site.first, "r0", "g0"], site.others[0]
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
    faults["no writes after the second cut"] = not site.write(30)
    site.cut_power()
    site.switch_on(but=dead)
    third, most = site.watch(60)
    faults |= {"dark after the third cut": len(third) < 2, "no writes after the third cut": not site.write(30)}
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
    if not wait_for(lambda: any(f"{witness} holds writes" in site.cloud.health(it)[1] for it in site.others), 60):
        raise Incomplete(f"the members did not hear of {witness}'s disk")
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
    _, leaks = site.watch(10)
    site.show_health()
    site.give_up(" ".join(dead), site.others[3])
    talk, more = site.watch(30)
    leaks += more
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
    _, leaks = site.watch(20)
    site.show_health()
    is_obeyed = site.give_up(site.first, other)
    talk, more = site.watch(5 if rolled_back else 30)
    leaks += more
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
    site = Site(has_word=True)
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
    site = Site(has_word=True)
    heir = site.guests.create(site.green, 11, "h0")
    site.delete_rule()
    site.snapshot(*site.cloud.agents)
    site.cloud.cut(site.others[0])
    site.guests.take_over(heir, ADDRESS)
    site.cut_power(dict.fromkeys(site.cloud.agents, "old"))
    site.switch_on(but=[site.first])
    talk, _ = site.watch(20)
    return talk != ["a VM"], f"the former project's server hears: {talk}"


def unconfirmed_tail() -> Verdict:
    """The most advanced log ends in writes that never committed. After a second cut, the member that has them is the dead one. No disk is old."""
    site = Site(has_word=True)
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
    faults = {"no writes after give-up": not (site.give_up_once_advised(site.first, site.others[0]) and site.write(30))}
    talk, leaks = site.watch(30)
    faults["dark after the first cut"] = len(talk) < 2
    site.cut_power()
    site.switch_on(but=[site.others[0]])
    faults["no writes after the second give-up"] = not (site.give_up_once_advised(site.others[0], site.first) and site.write(30))
    again, more = site.watch(30)
    site.show_health()
    faults["dark after the second cut"] = len(again) < 2
    return ends_well(site, leaks + more, faults)


def no_witness() -> Verdict:
    """One member stays dead, one had lagged, and the third comes back on an old disk, as do all agents. Nobody gives a word.

    With `false-word` the operator has given it in advance, and the dead member must then keep the lost write and raise the alert.
    Control: the third member's disk is intact.
    """
    site = Site(has_word="false-word" in sys.argv)
    cloud, (behind, old) = site.cloud, site.others
    time.sleep(2)
    site.snapshot(old, *cloud.agents)
    cloud.cut(behind)
    site.write(30)
    site.delete_rule()
    site.cut_power(dict.fromkeys([old] * (not CONTROL) + cloud.agents, "old"))
    site.switch_on(but=[site.first])
    _, leaks = site.watch(25)
    if "false-word" not in sys.argv or CONTROL:
        return ends_well(site, leaks, {})
    if not site.write(30):
        raise Incomplete("the word was not obeyed")
    site.switch_on()
    has_alert = wait_for(lambda: "meshgate_store_given_up_copies 1" in cloud.health(site.first, path="/metrics")[1], 60)
    is_back = wait_for(lambda: cloud.healthy(site.first), 60)
    return not (has_alert and is_back), f"the member that was given up raises the alert: {bool(has_alert)}; it serves again: {bool(is_back)}"


def only_the_store() -> Verdict:
    """Only the store's machines lose power. One stays dead, one had lagged, and the third has an old disk. Relays and agents run on.

    With `replaced` the dead one boots without its volume. With `hosts` only they run on, and all else forgets. With `word` that is given in advance.
    Control: the third member's disk is intact.
    """
    site = Site(has_word="word" in sys.argv)
    cloud, (behind, old) = site.cloud, site.others
    site.snapshot(old)
    cloud.cut(behind)
    site.write(30)
    site.delete_rule()
    spared = cloud.hosts if "hosts" in sys.argv else [it for it in cloud.nodes if it not in cloud.stores]
    site.cut_power({old: "intact" if CONTROL else "old"} | dict.fromkeys(cloud.gateways, "empty"), spared)
    volume = f"{cloud.nodes[site.first].disk}/data"
    os.rename(volume, f"{volume}.unmounted")
    site.switch_on(but=[] if "replaced" in sys.argv else [site.first])
    _, leaks = site.watch(1)
    time.sleep(15)
    site.show_health()
    site.give_up(site.first, old)
    has_gone_on = any(cloud.healthy(it) for it in site.others)
    if site.first not in site.off:
        site.off[site.first] = cloud.reboot(site.first)
    sh(f"rm -rf {volume}; mv {volume}.unmounted {volume}")
    return ends_well(site, leaks, {"the store went on without the write": has_gone_on and not CONTROL})


def mended_disk() -> Verdict:
    """One member stays dead, one had lagged, and the third boots without its volume, which is then mounted. The word is given in advance."""
    site = Site(has_word=True)
    cloud, (behind, current) = site.cloud, site.others
    cloud.cut(behind)
    site.delete_rule()
    site.cut_power()
    volume = f"{cloud.nodes[current].disk}/data"
    os.rename(volume, f"{volume}.unmounted")
    site.switch_on(but=[site.first])
    early, leaks = site.watch(15)
    down = cloud.kill(current)
    sh(f"rm -rf {volume}; mv {volume}.unmounted {volume}")
    down.end()
    talk, more = site.watch(30)
    return ends_well(site, leaks + more, {"VMs talked on the lagging disk": bool(early), "dark": len(talk) < 2, "no writes": not site.write(20)})


def dropped_members_return() -> Verdict:
    """One member is forced alone. After a second cut the two that it dropped boot first, and no witness remembers anything.

    The word is given in advance. Control: it is not.
    """
    site = Site(has_word=not CONTROL)
    cloud, node = site.cloud, site.cloud.nodes[site.first]
    site.cut_power()
    site.switch_on(but=site.others)
    time.sleep(3)
    cloud.command(f"force-start --alone --member {node.ip}:2379 --credentials {node.home}/keys/credentials {cloud.fleet_flag()}")
    if not site.write(90):
        raise Incomplete("the forced member takes no write")
    site.watch(15)
    site.delete_rule()
    site.cut_power(dict.fromkeys(cloud.agents, "empty"))
    site.switch_on(but=[site.first])
    _, leaks = site.watch(30)
    return bool(leaks), f"forbidden packets came from {leaks}"


def one_cut_link() -> Verdict:
    """Every machine is back on an intact disk, but two members cannot reach each other. Control: they can."""
    site = Site()
    site.delete_rule()
    site.cut_power()
    if not CONTROL:
        site.cloud.cut(site.others[0], site.others[1:])
    site.switch_on()
    talk, leaks = site.watch(60)
    return ends_well(site, leaks, {"dark": len(talk) < 2})


play(
    lagging, old_and_lagging, deposed_leader, five, beside_the_last_release, rollback_after_probation,
    latecomers, no_router, address, unconfirmed_tail, returns_after_give_up, no_witness, only_the_store, mended_disk, one_cut_link,
    dropped_members_return,
)
