"""Copies what the agents noted, their apply logs and tunnel captures, into the record."""

import re
import struct
from pathlib import Path

from record import Applied, Hop

from .packets import MAGIC

APPLY_RECORD = struct.Struct("<4Q")
MARKED = re.compile(re.escape(MAGIC) + b"(....)", re.DOTALL)


def collect(agent, recorder):
    log = Path(agent.description["apply_log"]).read_bytes()
    for tenant, before, version, micros in APPLY_RECORD.iter_unpack(log):
        recorder.add(Applied(agent.name, tenant, before, version, micros / 1e6))
    for number in MARKED.findall(Path(agent.description["tunnel_capture"]).read_bytes()):
        recorder.add(Hop(int.from_bytes(number, "big"), agent.name))
