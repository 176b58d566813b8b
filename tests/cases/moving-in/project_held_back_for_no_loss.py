#!/usr/bin/env python3
"""E6: the import holds a project back although Meshgate can have all of it. Cases: shared_pool, new_router, shared_again, option_removed.

Each case is a history in Neutron, with an import wherever it yields. The control has only the last import, unless the case says otherwise.
"""
from rig import connectors
from rig.connectors import rig

PARTNER = "7f3a1c0e5b2d4f6a8c9e0b1d2f3a4c5e"


def network(neutron, **more):
    made = neutron.make("red", "network", **more)["id"]
    return made, neutron.make("red", "subnet", network_id=made, ip_version=4, cidr="192.168.0.0/24")["id"]


def shared_pool(neutron):
    """One import. In the control, the two policies' ids sort the other way."""
    scope = neutron.make("admin", "address_scope", name="routable", ip_version=4, shared=True)["id"]
    pool = connectors.shared_pool(neutron, scope, "10.8.0.0/16", is_first=not rig.CONTROL)
    neutron.make("red", "subnet", network_id=neutron.make("red", "network")["id"], ip_version=4, prefixlen=24, subnetpool_id=pool)
    yield from ()


def new_router(neutron):
    """The owner of a shared network replaces its router, and another project's floating IP leads there."""
    public = neutron.make("admin", "network", **{"router:external": True})["id"]
    neutron.make("admin", "subnet", network_id=public, ip_version=4, cidr="198.18.0.0/22", enable_dhcp=False)
    shared, subnet = network(neutron, shared=True)
    port = neutron.make("green", "port", network_id=shared)["id"]
    floating = neutron.make("green", "floatingip", floating_network_id=public)["id"]

    def connect():
        router = neutron.make("red", "router", external_gateway_info={"network_id": public})["id"]
        neutron.call("PUT", f"routers/{router}/add_router_interface", {"subnet_id": subnet})
        neutron.edit("floatingip", floating, port_id=port)
        return router

    router = connect()
    yield
    neutron.edit("floatingip", floating, port_id=None)
    neutron.call("PUT", f"routers/{router}/remove_router_interface", {"subnet_id": subnet})
    neutron.call("DELETE", f"routers/{router}")
    connect()


def shared_again(neutron):
    share = {"object_type": "network", "object_id": network(neutron)[0], "action": "access_as_shared", "target_tenant": PARTNER}
    policy = neutron.make("red", "rbac_policy", **share)["id"]
    yield
    neutron.call("DELETE", f"rbac-policies/{policy}")
    neutron.make("red", "rbac_policy", **share)


def option_removed(neutron):
    def option(value):
        return [{"opt_name": "dns-server", "opt_value": value}]
    port = neutron.make("red", "port", network_id=network(neutron)[0], extra_dhcp_opts=option("192.168.0.9"))["id"]
    yield
    neutron.edit("port", port, extra_dhcp_opts=option(None))


def case():
    history = connectors.chosen([shared_pool, new_router, shared_again, option_removed])
    source, world = connectors.Source(history.__name__), rig.World(tenants=False, stores=1, hosts=1, gateways=1)
    steps = history(source.neutron)
    source.change(lambda _: next(steps, None))
    if not rig.CONTROL and history is not shared_pool:
        source.must_import(world.cloud)
    source.change(lambda _: next(steps, None))
    runs = [source.run_import(world.cloud, flags) for flags in ("", "", "--overwrite")]
    held = next((line for line in runs[0].stdout.splitlines() if "held back" in line), "No project is held back.")
    return runs[0].returncode, f"three runs, the last with --overwrite, exit with {[it.returncode for it in runs]}. {held}"


rig.main(case)
