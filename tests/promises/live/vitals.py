"""Records how busy the machine is, and whenever the calling process does not get to run."""

import os
import threading
import time
from contextlib import contextmanager

from record import Load, Stall

TICK, NOTICEABLE = 0.02, 0.05
LOAD_EVERY = 5


@contextmanager
def watched(recorder):
    stop = threading.Event()
    thread = threading.Thread(target=_watch, args=(recorder, stop), daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def _watch(recorder, stop):
    due, next_load = time.time() + TICK, 0
    while not stop.wait(TICK):
        now = time.time()
        if now - due > NOTICEABLE:
            recorder.add(Stall(due, now))
        if now > next_load:
            recorder.add(Load(now, os.getloadavg()[0]))
            next_load = now + LOAD_EVERY
        due = now + TICK
