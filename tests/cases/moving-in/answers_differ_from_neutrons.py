#!/usr/bin/env python3
"""The import exits with 0 and lists no loss, but Meshgate then answers otherwise than Neutron."""

from rig.imports import Lab, Neutron, play, rig

CLOUDS_RULES = [("egress", "IPv4", 443)]


def with_default_rule(lab):
    """A Neutron whose new groups have one rule: egress to port 443."""
    neutron = Neutron(lab)
    rule = {"direction": "egress", "ethertype": "IPv4", "protocol": "tcp", "port_range_min": 443, "port_range_max": 443}
    uses = {"used_in_default_sg": True, "used_in_non_default_sg": True}
    del neutron.add("default-security-group-rules", "", **rule, **uses)["project_id"]
    return neutron


def rules_of(group):
    return [(it["direction"], it["ethertype"], it["port_range_min"] or "any") for it in group["security_group_rules"]]


def default_rules():
    """The import goes project by project. In the control it has no --project."""
    lab = Lab()
    neutron = with_default_rule(lab)
    neutron.group("red")
    for flags in [""] if rig.CONTROL else ["--project admin", "--project red"]:
        if neutron.run(flags, must=False).returncode:
            return False, "the import lists a loss"
    shown = rules_of(lab.api.create("red", "security_group"))
    return shown != CLOUDS_RULES, f"every project is imported, and a new group has the rules {shown}"


def deleted_marker():
    """A client deletes each page of ports before it asks for the next. In the control they were made in Meshgate."""
    lab = Lab()
    neutron = Neutron(lab)
    subnet = neutron.subnet("red", "172.20.1")
    for number in range(10, 10 if rig.CONTROL else 20):
        neutron.port(subnet, number)
    neutron.run()
    for _ in range(10 * rig.CONTROL):
        lab.api.create("red", "port", network_id=subnet["network_id"])
    path, count = "/ports?limit=3", 0
    while path and (page := lab.api.insist("GET", path, who="red")).ok:
        for port in page.body["ports"]:
            count += lab.api.insist("DELETE", f"/ports/{port['id']}", who="red").ok
        path = next((it["href"].split("/v2.0")[1] for it in page.body["ports_links"] if it["rel"] == "next"), None)
    return count != 10, f"the pages gave {count} of 10 ports, and the last got {page.status}"


def stock_group():
    """A project has only a quota in Neutron, and no default group yet. In the control it has nothing there."""
    lab, project = Lab(), "7f3a1c0e5b2d4f6a8c9e0b1d2f3a4c5e"
    neutron = with_default_rule(lab)
    if not rig.CONTROL:
        neutron.add("quotas", project, port=50)
    neutron.run()
    [group] = lab.api.must("GET", f"/security-groups?project_id={project}")["security_groups"]
    shown = rules_of(group)
    return shown != CLOUDS_RULES, f"no loss is listed, and the project's default group has the rules {shown}"


def with_guests_port(owner, guest):
    """A floating IP of the owner's leads to a guest project's port on its shared network."""
    neutron = Neutron(Lab())
    subnet = neutron.subnet(owner, "172.20.1", neutron.router(owner, "198.18.0.5"))
    neutron.share(neutron.lists["networks"][-1], "*")
    port = neutron.port(subnet, 10, neutron.group(guest), "h0", project_id=guest)
    floating = neutron.floating(port, "198.18.0.10")
    floating["project_id"] = owner
    return neutron, port, floating


def owner_first():
    """The floating IP is the owner's, whose id sorts before the guest's. In the control it sorts after it."""
    neutron, _, _ = with_guests_port("green", "blue" if rig.CONTROL else "red")
    runs = [neutron.run(it, must=False) for it in ("", "", "--accept floatingips,port_id,ports")]
    codes = [it.returncode for it in runs]
    return any(codes), f"three imports exit with {codes}: {runs[-1].stdout.splitlines()[-1]}"


def owners_address():
    """The floating IP is the owner's. The guest's port then gets a further address, and in the control another name."""
    neutron, port, floating = with_guests_port("green", "blue")
    lab = neutron.lab
    neutron.run()
    further = port["fixed_ips"][0] | {"ip_address": "172.20.1.11"}
    port |= {"name": "renamed"} if rig.CONTROL else {"fixed_ips": [*port["fixed_ips"], further]}
    if any(neutron.run(it, must=False).returncode for it in ("", "")):
        return False, "the import lists a loss"
    target = lab.show("floatingip", floating["id"])["port_id"]
    return target != port["id"], f"two more imports exit with 0, and the floating IP leads to {target}"


def automatic_network():
    """Neutron has made a project's automatic network. In the control Meshgate has."""
    lab = Lab()
    neutron = Neutron(lab)
    neutron.public["is_default"] = True
    if not rig.CONTROL:
        router = neutron.router("red", "198.18.0.5")
        router["name"] = "auto_allocated_router"
        neutron.subnet("red", "172.20.1", router, name="auto_allocated_network")
    if neutron.run(must=False).returncode:
        return False, "the import lists a loss"
    for _ in range(2):
        lab.api.must("GET", "/auto-allocated-topology/red", who="red")
    count = len(lab.api.must("GET", "/networks?name=auto_allocated_network", who="red")["networks"])
    return count != 1, f"no loss is listed, and after a GET the project has {count} automatic networks"


def statefulness():
    """Neutron makes a project's new groups stateless. In the control it has no such setting."""
    lab = Lab()
    neutron = Neutron(lab)
    neutron.group("red")
    if not rig.CONTROL:
        neutron.add("security-groups-default-statefulness", "red", stateful=False)
    if neutron.run(must=False).returncode:
        return False, "the import lists a loss"
    is_stateful = lab.api.create("red", "security_group")["stateful"]
    return is_stateful != rig.CONTROL, f"no loss is listed, and a new group has stateful: {is_stateful}"


play(default_rules, deleted_marker, stock_group, owner_first, owners_address, automatic_network, statefulness)
