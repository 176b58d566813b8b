"""Promise 5: without a store majority, hosts keep forwarding, and writes are refused."""

from record import Call, NoMajority

from .check import check, replacing
from .history import is_acknowledged

# A server goes on believing in the store for this long; see "Metrics" in docs/operating/api-server.md.
NOTICING = 3
WINDOW = 1.5


def _during(h):
    for outage in h[NoMajority]:
        yield from (c for c in h[Call] if outage.start < c.start and c.end < outage.end)


@check(5, lambda h: replacing(h, next(_during(h)), status=201, replayed=False))
def nothing_is_acknowledged_or_read_without_a_majority(h):
    for call in _during(h):
        yield is_acknowledged(call) and not call.replayed and call
