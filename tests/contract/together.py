"""Features together: a dual-stack balancer and a virtual IP on a shared network, through a migration, an outage and restores."""

import time

from aftermaths import bind_where_it_runs
from balancers import Balancer, admit
from connections import Connections
from dual_stack import POOL, PUBLIC, add_subnet, address_of, turn_on, wire_outside
from limits import APPLY_LIMIT, heals, restart, store_outage
from linux import now, sh
from run import episode
from segments import VIP, announce, wire_of
from sharing import lodge

TOGETHER, VIRTUAL_IP, ONE_MEMBER, GOES_ON = 210, 120, 170, 171


class Scene:
    """Blue shares its network with red. Each has a client there. The `project` has the balancer's members, two of which share the virtual IP."""

    def __init__(self, run, project):
        self.run, self.connections, self.held, self.master = run, Connections(run), [], None
        api, blue = run.api, run.blue
        wire_outside(run.cloud)
        api.create("admin", "subnetpool", name="public", prefixes=[POOL], shared=True, is_default=True)
        six = add_subnet(api, blue, PUBLIC)
        api.must("PUT", f"/networks/{blue.networks[0]}", {"network": {"shared": True}})
        groups = {it: api.create(it.name, "security_group", name="shared")["id"] for it in (run.red, blue)}
        for tenant, group in groups.items():
            admit(api, tenant.name, group)
        self.members = [lodge(run, project, groups[project], number, host) for number, host in enumerate(("h4", "h5", "h6"), 230)]
        self.clients = [lodge(run, run.red, groups[run.red], 235, "h0"), lodge(run, blue, groups[blue], 236, "h1")]
        for guest in self.members + self.clients:
            sh(turn_on("eth0"), guest.ns)
        for guest in self.members:
            self.connections.serve(guest, guest.ip, address_of(guest, PUBLIC), VIP)
        admit(api, "red", run.red.group)
        twin = run.guest("h4", run.red, 230)  # on red's own network, with a member's address and MAC
        self.connections.serve(twin, twin.ip, VIP)

        provider = ("ovn", "amphora")[run.seed % 2]
        self.balancer = Balancer(run, project.name, blue.networks[0], provider, vip=None, additional_vips=[{"subnet_id": six}])
        self.use(self.members[:2])
        self.balancer.monitor()
        reserved = api.create("admin", "port", project_id=project.name, network_id=blue.networks[0], fixed_ips=[{"ip_address": VIP}])["id"]
        self.public = api.create(project.name, "floatingip", floating_network_id=run.guests.public, port_id=reserved)["floating_ip_address"]
        for guest in self.members[:2]:
            api.must("PUT", f"/ports/{guest.port}", {"port": {"allowed_address_pairs": [{"ip_address": VIP}]}})
        run.applied()
        time.sleep(2)  # for the monitors' first checks

    def use(self, members):
        self.pool = members
        self.balancer.set_members([address for it in members for address in (it.ip, address_of(it, PUBLIC))])

    def ways(self):
        six, outside = self.balancer.made["additional_vips"][0]["ip_address"], self.run.outside
        ways = [(client, address) for client in self.clients for address in (self.balancer.vip, six)]
        return [(*way, self.pool) for way in [*ways, (outside, self.balancer.public), (outside, six)]]

    def fail_over(self, guest):
        """A failover moves no connection, so those to the virtual IP end first."""
        self.drop([it for it in self.held if it.address in (VIP, self.public)])
        time.sleep(0.5)
        if self.master:
            sh(f"ip address del {VIP}/32 dev eth0", self.master.ns)
        self.master = guest
        sh(f"ip address add {VIP}/32 dev eth0", guest.ns)
        with wire_of(guest) as wire:
            announce(wire, guest, VIP)

    def drop(self, connections):
        self.connections.close(connections)
        self.held = [it for it in self.held if it.is_open]

    def works(self, why, quarantine=0):
        connections, master = self.connections, [self.master]
        connections.go_on([GOES_ON, TOGETHER], why, self.held)
        self.held += connections.open([GOES_ON, TOGETHER], why, self.ways(), count=len(self.held) < 60)
        self.held += connections.open([VIRTUAL_IP, TOGETHER], why, [(client, VIP, master) for client in self.clients])
        self.held += connections.open([VIRTUAL_IP, TOGETHER], why, [(self.run.outside, self.public, master)], within=4 + quarantine)


def play(run, project):
    """The seed chooses the balancer's provider. The first restore undoes a failover and a new member, and the second a move too."""
    cloud, guests, scene = run.cloud, run.guests, Scene(run, project)
    (first, second, third), (lodger, _) = scene.members, scene.clients
    scene.fail_over(first)
    scene.works("after all was made")
    guests.move(first, "h2", "prepared")
    scene.works("after a live migration of the master, which is a member too")

    guests.prepare(second, "h4")
    guests.prepare(lodger, "h5")
    with store_outage(run):
        scene.works("into an outage of the store")
        scene.fail_over(second)
        scene.works("after a failover without the store")
        guests.resume_on(second, "h4")
        guests.resume_on(lodger, "h5")
        scene.works("after the new master and the other project's client migrated without the store")
        restart(run, "h4", "h5", "g0")
        scene.works("after their agents and a gateway restarted without the store")
    heals(run)
    guests.activate(second, "h4")
    guests.activate(lodger, "h5")
    scene.works("after the store recorded those moves")

    time.sleep(2)  # until the failover is saved
    cloud.backup()
    scene.use(scene.members)
    scene.fail_over(first)
    time.sleep(2)
    scene.held += scene.connections.open([GOES_ON], "after a member was added", scene.ways(), 2)
    scene.works("after a failover and a new member")
    erased = [it for it in scene.held if it.server == third.name]
    for it in erased:
        it.may_change_server = True
    scene.held, scene.pool = [it for it in scene.held if it not in erased or it.protocol == "udp"], [first, second]
    cloud.restore(1000)
    time.sleep(APPLY_LIMIT)
    since = now()
    scene.works("after a restore to before that", cloud.hold_down)
    late = [it.name for it in erased if it.arrivals[-1][0] > since and it.server == third.name]
    run.fact([59, TOGETHER], f"of {len(erased)} connections, those that reach a member 3 s after a restore erased it", late, [])

    guests.move(first, "h6", "prepared")
    scene.works("after the master migrated in the restored cloud")
    may_end = [it for it in scene.held if it.server == first.name]  # the restore erases where their flows are
    for it in may_end:
        it.may_change_server = True
    scene.held = [it for it in scene.held if it not in may_end]
    cloud.restore(1010)
    bind_where_it_runs(run, first)
    scene.works("after a restore erased that move, and the master was bound where it runs", cloud.hold_down)
    scene.connections.judge([4, 9, ONE_MEMBER, TOGETHER])


@episode(80, hosts=7, hold_down=5)
def features_together(run):
    """The balancer, its members and the virtual IP are the network's owner's."""
    play(run, run.blue)


@episode(80, hosts=7, hold_down=5)
def features_together_as_a_guest(run):
    """They are another project's."""
    play(run, run.red)
