#!/usr/bin/env python3
"""T2: after a short pause of a busy agent, no worker ever reads one VM's device again.

Two VMs that have the same worker send bulk UDP, so that one is given to the other worker. The agent is paused for 0.5 s, up to
80 times. Once a VM's datagrams have stopped, all load ends, and the VM gets 15 s to reach its neighbour.

    control   no pause
"""
import contextlib
import pathlib
import socket
import sys  # noqa: F401
import time

from rig.bystander import Incomplete, allow_all, create, metrics, python_in, rig, sh, world

from linux import open_socket

SEND = """
import socket, sys, time
s = socket.socket(type=socket.SOCK_DGRAM); s.setsockopt(17, 103, 200)  # UDP_SEGMENT, as QUIC uses it
while True:
    for _ in range(8): s.sendto(bytes(200 * 60), (sys.argv[1], int(sys.argv[2])))
    time.sleep(0.0003)
"""


def worker_times(pid):
    tasks = pathlib.Path(f"/proc/{pid}/task").iterdir()
    return {name: int((task / "schedstat").read_text().split()[0]) for task in tasks if (name := (task / "comm").read_text().strip()).startswith("worker")}


def arrives(sock):
    """Whether datagrams still come."""
    with contextlib.suppress(TimeoutError):
        return all(sock.recv(999) for _ in range(50))


def play(disturb, rounds=80, flags="--workers 2"):
    it = world(hosts=2, gateways=1, stores=1, flags={"host": flags})
    cloud, by_worker = it.cloud, {}
    pid = cloud.nodes["h0"].process.pid
    allow_all(it, it.red)
    peer = it.guests.create(it.red, 10, "h1")
    for number in range(20, 30):
        vm = create(it, it.red, number, "h0")
        it.guests.wait_until_active(vm)
        vm.sink = open_socket(peer.ns)
        vm.sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        vm.sink.bind(("", 9000 + number))
        vm.sink.settimeout(1)
        before, sender = worker_times(pid), python_in(vm.ns, SEND, peer.ip, 9000 + number)
        time.sleep(0.7)
        sender.kill()
        worker = max(after := worker_times(pid), key=lambda name: after[name] - before[name])
        time.sleep(1)
        by_worker.setdefault(worker, []).append(vm)
        if len(pair := by_worker[worker]) == 2:
            break

    def answers(vm, count):
        return int(sh(f"ping -q -c {count} -i 0.2 -W 1 {peer.ip}", vm.ns, check=False).split(" received")[0].split()[-1])

    if not all(answers(vm, 3) for vm in pair):
        raise Incomplete("no traffic before the fault")
    senders = [python_in(vm.ns, SEND, peer.ip, vm.sink.getsockname()[1]) for vm in pair]
    time.sleep(1)
    for count in range(1, rounds + 1):  # noqa: B007
        time.sleep(0.5) if rig.CONTROL else disturb(it)
        time.sleep(1)
        if not all(arrives(vm.sink) for vm in pair):
            break
    for sender in senders:
        sender.kill()
    time.sleep(3)
    for vm in pair:
        if not answers(vm, 3) and not answers(vm, 75):
            print("h0's packet sockets, with their unread bytes:\n" + sh("ss -0 -n", "h0"), metrics(cloud, "h0"))
            shown = f"its port is {it.guests.status(vm)}, /healthz {cloud.health('h0')[0]}, `status` exits with {cloud.command('status', check=False).returncode}"
            cloud.kill("h0").end()
            time.sleep(2)
            return True, f"after fault {count}, {vm.name} got 0 of 75 pings through on an idle host; {shown}; {answers(vm, 5)} of 5 after the agent's restart"
    return False, f"both VMs talk after {count} rounds"


def pause(it):
    fault = it.cloud.pause("h0")
    time.sleep(0.5)
    fault.end()


if __name__ == "__main__":
    rig.main(lambda: play(pause))
