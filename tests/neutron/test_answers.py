"""Both clouds get the same requests, and must give the same answers, but for those in meant.py."""

import collections

import extensions  # noqa: F401 (it adds to SCENARIOS)
import ipv6  # noqa: F401 (it adds to SCENARIOS)
import pytest
import queries  # noqa: F401 (it adds to SCENARIOS)
import sharing  # noqa: F401 (it adds to SCENARIOS)
from meant import reason_for
from scenarios import SCENARIOS
from transcript import Transcript, differences


@pytest.fixture(scope="module")
def tally():
    counts = collections.Counter()
    yield counts
    print("".join(f"\n{count:5} {reason}" for reason, count in counts.most_common()))


@pytest.mark.parametrize("name", SCENARIOS)
def test_meshgate_answers_as_neutron_does(name, keystone, neutron, meshgate, tally):
    theirs, ours = Transcript(neutron, keystone), Transcript(meshgate, keystone)
    for cloud in theirs, ours:
        SCENARIOS[name](cloud)
    unmeant = []
    # Only what both have made can be read back from both.
    for request in [it for it in theirs.answers if it in ours.answers or not it.startswith("GET after")]:
        lines = [f"{request} => {it}" for it in differences(theirs.answers[request], ours.answers[request])]
        tally["requests"] += 1
        tally.update({reason_for(line) or "NOT MEANT" for line in lines})
        unmeant += [line for line in lines if not reason_for(line)]
    assert not unmeant, "\n".join(unmeant)
