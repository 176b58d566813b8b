"""Planned work on gateways, which must lose no packet."""

import contextlib
import signal
import time

from cloud import Fault
from gateways import public_guest
from limits import call_in, call_out, during, established, eventually, heals, killed, resumes, store_outage
from run import episode

DRAIN, RESTART = 190, 191


@contextlib.contextmanager
def lossless(run, promises, why, series):
    def lost():
        with run.traffic.silent(series):
            time.sleep(0.5)
            return sum(len(one.flows[0].sent) - one.flows[0].replies for one in series)

    before = lost()
    yield
    run.fact(promises, f"datagrams that are lost {why}", lost() - before, 0)


def restart_politely(cloud, name):
    with cloud.lock:
        process, cloud.nodes[name].process = cloud.nodes[name].process, None
    process.send_signal(signal.SIGTERM)
    with during(Fault(cloud, "kill", name, lambda: cloud.start(name))):
        process.wait(15)


@episode(60)
def drains_and_restarts(run):
    """A gateway is drained, rebooted and undrained. Then each restarts in turn on SIGTERM, without the store."""
    cloud, guest = run.cloud, public_guest(run)
    series = established(run, call_in(run, guest, count=16) + call_out(run, run.guest("h5"), count=16))
    with lossless(run, [DRAIN], "as a gateway is drained and rebooted", series):
        run.fact([DRAIN], "the exit status of `drain`", cloud.command("drain g0", check=False).returncode, 0)
        with during(cloud.reboot("g0")):
            time.sleep(2)
        heals(run)
        eventually(run, [DRAIN], "the MED of a drained gateway after its reboot", lambda: cloud.meds["g0"], 25, 3)
    with killed(run, "g1", "g2"):
        resumes(run, [DRAIN], "only a drained gateway works", series, 1)
    heals(run)
    time.sleep(2)
    with lossless(run, [DRAIN], "as a second is drained, and both are undrained", series):
        cloud.command("drain g1")
        run.fact([DRAIN], "the last gateway can be drained", cloud.command("drain g2", check=False).returncode == 0, False)
        for name in ("g0", "g1"):
            cloud.command(f"undrain {name}")
        time.sleep(3)
    with store_outage(run), lossless(run, [RESTART], "in a rolling restart without the store", series):
        for name in cloud.gateways:
            restart_politely(cloud, name)
            eventually(run, [RESTART], f"the border router uses {name} again", lambda it=name: it in cloud.announced, True, 10)
            time.sleep(2)
