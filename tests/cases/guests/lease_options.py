#!/usr/bin/env python3
"""Cases after what users of other virtual networks have reported."""
import pathlib
import subprocess
import tempfile
import time

from rig.clients import (
    LBAAS,
    OWNER,
    SERVER,
    Incomplete,
    Site,
    ask,
    call,
    connect,
    download,
    play,
    rig,
    serve,
    sh,
    until,
    wait_for,
)


def tally(checks):
    failed = [name for name, passed in checks.items() if not passed]
    return failed, f"{len(checks) - len(failed)} of {len(checks)} checks passed {failed or ''}"


def search_domain():
    """C4: a DHCPv6 lease has the network's `dns_domain`. The control takes an IPv4 lease."""
    site, folder = Site(hosts=1), pathlib.Path(tempfile.mkdtemp(dir="/run"))
    modes = {} if rig.CONTROL else {"ipv6_ra_mode": "dhcpv6-stateful", "ipv6_address_mode": "dhcpv6-stateful"}
    network = site.api.create(OWNER, "network", dns_domain="corp.example.")["id"]
    guest = site.guest(site.network(OWNER, "10.7.1.0/24" if rig.CONTROL else "fd00:7::/64", site.edge, network, **modes), "h0")
    (folder / "hook").write_text(f"#!/bin/sh\nenv >> {folder}/log\n")
    sh(f"chmod +x {folder}/hook; sleep 1; timeout 6 dhclient -d {'-4' if rig.CONTROL else '-6'} -sf {folder}/hook -lf {folder}/l -pf {folder}/p eth0", guest.ns, check=False)
    lease = (folder / "log").read_text().split()
    if not any(it.startswith("reason=BOUND") for it in lease):
        raise Incomplete("no lease")
    told = [it for it in lease if it.startswith("new_") and ("domain" in it or "servers" in it)]
    advertised = "corp.example" in sh("rdisc6 -1 -r 1 eth0", guest.ns, check=False)
    return "corp.example" not in str(told), f"the lease has {told}. The domain is in an advertisement: {advertised}"


def small_path():
    """A client and a member on networks of different MTUs exchange large packets through a VIP."""
    site, checks = Site(), {}
    wide, narrow = site.dual(1), site.dual(2, mtu=1280)
    ends = [site.guest(wide, "h0"), site.guest(narrow, "h1")]
    for end in ends:
        serve(end.ns, "member", 8080)
    for provider in ("amphora", "ovn"):
        balancer = site.balancer(wide, provider=provider)
        for port, (client, member) in enumerate((ends, ends[::-1]), 80):
            for protocol in ("TCP", "UDP"):
                site.listen(OWNER, balancer, protocol, port, [member.ip, member.six], 8080)
            site.applied()
            for ns, way in ((client.ns, "vip"), (client.ns, "six"), ("outside", "public"), ("outside", "six")):
                checks[provider, port, ns, way, "tcp"] = download(ns, balancer[way], port, 300_000, 5) == 300_000
                with connect(ns, balancer[way], port, udp=True, limit=0.5) as sock:
                    checks[provider, port, ns, way, "udp"] = until(lambda: ask(sock, 5000), 4)
    return tally(checks)


def own_vip():
    """A pool's only member calls its own VIPs, and their floating IP."""
    site, checks = Site(hosts=1), {}
    network = site.dual(1)
    member = site.guest(network, "h0")
    serve(member.ns, "member", 8080)
    for provider in ("amphora", "ovn"):
        balancer = site.balancer(network, provider=provider)
        for protocol in ("TCP", "UDP"):
            site.listen(OWNER, balancer, protocol, 80, [member.ip, member.six], 8080)
            site.applied()
            for way in ("vip", "six", "public"):
                checks[provider, protocol, way] = until(lambda: call(member.ns, balancer[way], 80, udp=protocol == "UDP"), 3)
    return tally(checks)


def udp_with_http_monitor():
    """An HTTP monitor on another port decides which members of a UDP pool get datagrams."""
    site = Site()
    network = site.network(OWNER, "10.7.1.0/24", site.edge)
    ready, idle, balancer = site.guest(network, "h0"), site.guest(network, "h1"), site.balancer(network)
    for guest, name, port in ((ready, "ready", 8053), (idle, "idle", 8053), (ready, "health", 8080)):
        serve(guest.ns, name, port)
    pool = site.listen(OWNER, balancer, "UDP", 53, [ready.ip, idle.ip], 8053, monitor_port=8080).pool
    site.lbaas(OWNER, "healthmonitor", pool_id=pool, type="HTTP", delay=1, timeout=1, max_retries=1)
    shown = wait_for(lambda: [it["operating_status"] for it in site.api.must("GET", f"{LBAAS}/pools/{pool}/members")["members"]] == ["ONLINE", "ERROR"], 15)
    return tally({"statuses": shown} | {n: str(call("outside", balancer["public"], 53, udp=True)).startswith("ready") for n in range(20)})


def virtual_mac_six():
    """keepalived with `use_vmac` advertises from the NIC's link-local address. One guest is master, and the other takes over."""
    site = Site()
    network, group = site.dual(1), site.api.create(OWNER, "security_group")["id"]
    for rule in ({"protocol": "112", "remote_group_id": group}, {"protocol": "tcp"}):
        site.api.create(OWNER, "security_group_rule", security_group_id=group, direction="ingress", ethertype="IPv6", **rule)
    vip, client, daemons = f"{network.prefix}100", site.guest(network, "h1"), []
    pairs = [{"ip_address": vip}, {"ip_address": vip, "mac_address": "00:00:5e:00:02:11"}]
    guests = [site.guest(network, host, security_groups=[group], allowed_address_pairs=pairs) for host in ("h0", "h1")]
    for number, guest in enumerate(guests):
        serve(guest.ns, f"guest{number}", 80)
        folder = pathlib.Path(tempfile.mkdtemp(dir="/run"))
        settings = f"interface eth0\nvirtual_router_id 17\npriority {200 - 50 * number}\nadvert_int 0.3\nuse_vmac\nvirtual_ipaddress {{\n{vip}/64\n}}"
        (folder / "conf").write_text(f"vrrp_instance web {{\n{settings}\n}}\n")
        line = f"nsenter --net=/run/netns/{guest.ns} keepalived -n -l -P -f {folder}/conf -p {folder}/p -r {folder}/r"
        daemons.append(subprocess.Popen(line.split(), stderr=subprocess.DEVNULL))
    time.sleep(5)
    checks = {"one master": [f"{vip}/" in sh("ip -6 addr", it.ns) for it in guests] == [True, False]}
    for number, daemon in enumerate(daemons):
        checks |= {(number, ns): until(lambda: str(call(ns, vip, 80)).startswith(f"guest{number}"), 6) for ns in (client.ns, "outside")}
        daemon.terminate()
    return tally(checks)


def other_family():
    """A name that has only an IPv4 address gets an empty answer for IPv6, and no error."""
    site = Site(hosts=1)
    network = site.network(OWNER, "10.7.1.0/24", network=site.api.create(OWNER, "network", dns_domain="corp.example.")["id"])
    guest, checks = site.guest(network, "h0", dns_name="db"), {}
    for name in ("db", "db.openstacklocal", "DB.Corp.Example"):
        for kind, count in (("A", 1), ("AAAA", 0), ("HTTPS", 0)):
            text = sh(f"dig @169.254.169.253 {name} {kind}", guest.ns, check=False)
            checks[name, kind] = "status: NOERROR" in text and f"ANSWER: {count}," in text
    return tally(checks)


def errors_for_the_outside():
    """The outside is told when an IPv6 packet for a VM runs out of hops at its router, or is too large."""
    site = Site(hosts=1)
    guest = site.guest(site.dual(1), "h0")
    site.applied()
    answers = {flag: sh(f"ping -6 -c 1 -W 2 {flag} {guest.six}", "outside", check=False) for flag in ("-t 9", "-t 3", "-s 1400")}
    return tally({"reached": " 0% packet loss" in answers["-t 9"], "hops": "Time exceeded" in answers["-t 3"], "size": "mtu=1370" in answers["-s 1400"]})


def subports_added_again():
    """Terraform edits a trunk by removing all subports and adding them again. Only connections through source NAT may end."""
    site = Site()
    network = site.network(OWNER, "10.7.1.0/24", site.edge)
    peer, subport = site.guest(network, "h0"), site.subport(network, "h1", is_late=False)
    for ns in (peer.ns, subport.ns, "outside"):
        serve(ns, ns, 8080)
    old = [connect(subport.ns, peer.ip, 8080, limit=6), connect(peer.ns, subport.ip, 8080, limit=6)]
    if not all(map(ask, old)):
        raise Incomplete("no traffic before the edit")
    subport.change("remove")
    subport.change("add")
    site.applied()
    checks = {f"old {n}": ask(it) for n, it in enumerate(old)}
    return tally(checks | {f"new, udp={udp}": until(lambda: call(subport.ns, SERVER, 8080, udp=udp), 6) for udp in (False, True)})


play(search_domain, small_path, own_vip, udp_with_http_monitor, virtual_mac_six, other_family, errors_for_the_outside, subports_added_again)
