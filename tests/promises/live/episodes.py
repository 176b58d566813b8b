"""The faults of a run. Every run has every episode; the seed draws their order and victims."""

from contextlib import ExitStack
from time import sleep

from .faults import together

BRIEF = 1.5
LONG = 4.5  # Outlasts the 3 s of promise 1, so that waiting a fault out does not pass.
EPISODES = {}


def episode(function):
    EPISODES[function.__name__] = function
    return function


@episode
def leader_and_relay_killed(n):
    with n.killed(n.members()[0]), n.killed(n.any("relay")):
        sleep(LONG)


@episode
def leader_and_gateway_paused(n):
    with n.paused(n.members()[0]), n.paused(n.any("gateway")):
        sleep(LONG)


@episode
def leader_cut_api_killed(n):
    with n.cut(n.members()[0]), n.killed(n.any("api")):
        sleep(LONG)


@episode
def relay_and_api_paused(n):
    with n.paused(n.any("relay")), n.paused(n.any("api")):
        sleep(LONG)


@episode
def relay_and_api_stale(n):
    with n.cut(n.any("relay"), "store"), n.cut(n.any("api"), "store"):
        sleep(LONG)


@episode
def relay_and_gateway_cut(n):
    with n.cut(n.any("relay")), n.cut(n.any("gateway")):
        sleep(LONG)


@episode
def hosts_stale(n):
    with together(n.cut(host, "relay") for host in n.random.sample(n.cluster.of("host"), 3)):
        sleep(LONG)


@episode
def gateway_stale_host_paused(n):
    with n.cut(n.any("gateway"), "relay"), n.paused(n.any("host")):
        sleep(LONG)


@episode
def host_cut_gateway_killed(n):
    with n.cut(n.any("host")), n.killed(n.any("gateway")):
        sleep(LONG)


@episode
def all_agents_killed(n):
    with together(n.killed(agent) for agent in n.cluster.of("host", "gateway")):
        sleep(BRIEF)


@episode
def host_killed_again_and_again(n):
    host = n.any("host")
    for _ in range(6):
        with n.killed(host):
            pass
        sleep(n.random.uniform(0.01, 0.5))


@episode
def old_disks(n):
    victims = [n.members()[0], n.any("host"), n.any("gateway")]
    for node in victims:
        n.copy_disk(node)
    sleep(2 * BRIEF)
    with together(n.killed(node, "old") for node in victims):
        sleep(BRIEF)


@episode
def empty_disks(n):
    with together(n.killed(n.any(role), "empty") for role in ("store", "host", "gateway")):
        sleep(BRIEF)


@episode
def blank_machines(n):
    with together(n.killed(n.any(role), "blank") for role in ("store", "host", "gateway")):
        sleep(BRIEF)


@episode
def majority_killed_host_restarted(n):
    with together(n.killed(member) for member in n.members()[1:]), n.no_majority():
        sleep(BRIEF)
        with n.killed(n.any("host")):
            pass
        sleep(LONG)


@episode
def store_split(n):
    with together(n.cut(member, "store") for member in n.members()[:2]), n.no_majority():
        sleep(2 * LONG)


@episode
def store_killed(n):
    with together(n.killed(member) for member in n.members()), n.no_majority():
        sleep(LONG)


@episode
def forgetful_majority(n):
    """One member misses writes, and one forgets them. Together they must not elect a leader."""
    leader, behind, forgetful = n.members()
    n.copy_disk(forgetful)
    with ExitStack() as until_the_end:
        with n.cut(behind):
            sleep(BRIEF)
            until_the_end.enter_context(n.paused(leader))
            until_the_end.enter_context(n.no_majority())
            with n.killed(forgetful, n.random.choice(["old", "empty", "blank"])):
                pass
        sleep(LONG)
