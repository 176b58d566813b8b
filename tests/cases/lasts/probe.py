import os, pathlib, sys, time, socket, threading
sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "chains"))
from kit import *
from kit import Lab, lost, require, rig, sh, take_lease, open_socket, udp, drain

def carrier():
    lab = Lab(cable=True, hosts=1)
    n = lab.flat("red", "172.21.0.0/24"); g = lab.vm("red", n, "h0", security_groups=[lab.group("red")]); m = lab.machine("m", "172.21.0.250")
    st = lambda: "physical-network" in (lambda d: d.stdout + d.stderr)(lab.cloud.command("status", check=False))
    time.sleep(5); return False, st()
    out = []
    sh("ip link set to-h0 down", "hubs"); time.sleep(4); out.append(st())
    lab.restart("h0"); time.sleep(4); out.append(st())
    sh("ip link set to-h0 up", "hubs"); time.sleep(4); out += [st(), lost(g, m.ns, m.ip, 10)]
    sh("ip link del to-h0", "hubs"); time.sleep(4); out.append(st())
    sh("ip link add to-h0 master switch type veth peer eth1 netns h0", "hubs"); sh("ip link set eth1 up", "h0"); time.sleep(4); out.append(st())
    sh("ip link set to-h0 up", "hubs"); time.sleep(4); out += [st(), lost(g, m.ns, m.ip, 10)]
    return False, out

def moved():
    lab = Lab(cable=True); HOP, FAR = "172.21.0.50", "172.30.0.1"
    out = []
    for make in (lab.flat, lab.network):
      n = make("red", "172.21.0.0/24", host_routes=[{"destination": "172.30.0.0/24", "nexthop": HOP}]); group = lab.group("red")
      g = lab.vm("red", n, "h0", security_groups=[group], fixed_ips=[{"ip_address": "172.21.0.20"}]); take_lease(g)
      def holder():
        vm = lab.vm("red", n, "h1", fixed_ips=[{"ip_address": HOP}], security_groups=[group], allowed_address_pairs=[{"ip_address": "172.30.0.0/24"}])
        sh(f"ip addr add {FAR}/32 dev lo", vm.ns); lab.applied(); return vm
      old = holder(); require(g, old.ns, FAR)
      lab.edit("port", old.port, fixed_ips=[{"ip_address": "172.21.0.51"}], allowed_address_pairs=[])
      out.append(lost(g, holder().ns, FAR, 30))
    return False, out

def vlan():
    lab = Lab(); n = lab.network("red", "172.20.1.0/24")
    a, b = (lab.vm("red", n, it, port_security_enabled=False) for it in ("h0", "h1")); lab.applied()
    for i, v in enumerate((a, b), 1):
        sh(f"ip link add v link eth0 up mtu 1300 type vlan id 100; ip addr add 10.5.0.{i}/24 dev v", v.ns)
    s = open_socket(b.ns, socket.SOCK_STREAM); s.bind(("10.5.0.2", 80)); s.listen()
    c = open_socket(a.ns, socket.SOCK_STREAM); c.settimeout(15); c.connect(("10.5.0.2", 80)); d = s.accept()[0]
    def rd():
        while d.recv(1 << 20): pass
    t = threading.Thread(target=rd); t.start(); c.sendall(bytes(3_000_000)); c.close(); t.join(15); time.sleep(1)
    return False, (lab.bill(a.port), lab.bill(b.port))

def many():
    lab = Lab(cable=True); HOP, FAR = "172.21.0.50", "172.30.0.1"
    n = lab.flat("red", "172.21.0.0/24", host_routes=[{"destination": "172.30.0.0/24", "nexthop": HOP}]); group = lab.group("red")
    g = lab.vm("red", n, "h0", security_groups=[group], fixed_ips=[{"ip_address": "172.21.0.20"}]); take_lease(g)
    def holder():
        vm = lab.vm("red", n, "h1", fixed_ips=[{"ip_address": HOP}], security_groups=[group], allowed_address_pairs=[{"ip_address": "172.30.0.0/24"}])
        sh(f"ip addr add {FAR}/32 dev lo", vm.ns); lab.applied(); return vm
    old = holder(); require(g, old.ns, FAR); lab.delete(old); lab.applied()
    lab.restart("h0")
    return False, lost(g, holder().ns, FAR, 30)
rig.main(globals()[sys.argv[1]])
