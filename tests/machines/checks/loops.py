"""Promise 4: packets may be dropped, never looped or duplicated."""

from collections import Counter

from record import Got, Hop

from .check import adding, check


@check(4, lambda h: adding(h, h[Got][0]))
def no_packet_arrives_twice(h):
    for packet, times in Counter(got.packet for got in h[Got]).items():
        yield times > 1 and (h.sent[packet], f"arrived {times} times")


@check(4, lambda h: adding(h, h[Hop][0]))
def no_agent_tunnels_a_packet_twice(h):
    """This also sees a loop whose packet never arrives."""
    for hop, times in Counter(h[Hop]).items():
        yield times > 1 and (h.sent[hop.packet], f"left {hop.agent} {times} times")
