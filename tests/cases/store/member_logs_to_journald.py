#!/usr/bin/env python3
"""A store member restarts with ETCD_LOG_OUTPUTS=systemd/journal. In the control that is stderr. A socket stands in for journald."""

import os
import pathlib
import time

from rig import journal
from rig.tools import CONTROL, Lab, main, wait_for


def case():
    journal.listen()
    cloud = Lab(hosts=1, stores=3).cloud
    os.environ["ETCD_LOG_OUTPUTS"] = "stderr" if CONTROL else "systemd/journal"
    cloud.kill("s0").end()
    time.sleep(1)
    serves = bool(wait_for(lambda: cloud.healthy("s0"), 40))
    log = pathlib.Path(f"{cloud.logs}/s0.log").read_text()
    said = [it for it in log.splitlines() if "systemd/journal" in it][:1]
    return (
        not serves,
        f"s0 serves within 40 s: {serves}; it gave up its disk: {'comes back as a learner' in log}; {said}",
    )


main(case)
