#!/usr/bin/env python3
"""Plays every episode of this folder, two at a time, and prints a verdict for each row of the promises that they judge.

Run it as root from the project's root, with MG_LAST set. A folder as its argument gets each episode's record.
It exits with 1 if a row is broken, and otherwise with 2 if a part could not be played.
"""

import collections
import json
import pathlib
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

EPISODES = [
    "changed_addresses.py",
    "stores.py",
    "bills.py",
    "paths.py",
    "calls.py",
    "storm.py 1 80 stale",
    "leases_and_names.py",
    "tutorial.py",
    "upgrade.py",
    "machines.py",
]
CASES = {
    "../guests/replaced_next_hop.py router": 244,
    "../datapath/replaced_neighbour_on_a_wire.py": 244,
    "../usage/frames_of_a_physical_machine.py arp": 300,
    "../usage/frames_of_a_physical_machine.py padding": 300,
    "../datapath/wire_follows_a_virtual_ips_fallback.py leaves": 265,
}


def play(episode):
    script, *arguments = episode.split()
    line = ["timeout", "--kill-after=10", "500", sys.executable, pathlib.Path(__file__).parent / script, *arguments]
    done = subprocess.run(
        line, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace"
    )
    for folder in sys.argv[1:]:
        pathlib.Path(folder).mkdir(exist_ok=True)
        pathlib.Path(folder, pathlib.Path(episode).name.replace(".py", "").replace(" ", "-") + ".txt").write_text(done.stdout)
    notes = [json.loads(it[4:]) | {"episode": episode} for it in done.stdout.splitlines() if it.startswith("ROW ")]
    if episode in CASES and done.returncode in (0, 1):
        verdict, last = ("held", "broken")[done.returncode], done.stdout.splitlines()[-1]
        notes.append({"row": CASES[episode], "verdict": verdict, "what": episode, "evidence": last, "episode": episode})
    failure = {"row": 0, "verdict": "error", "what": episode, "evidence": done.stdout[-200:], "episode": episode}
    return notes + [failure] * (done.returncode not in (0, 1))


rows = collections.defaultdict(list)
with ThreadPoolExecutor(2) as pool:
    for notes in pool.map(play, [*EPISODES, *CASES]):
        for note in notes:
            rows[note["row"]].append(note)
for row, notes in sorted(rows.items()):
    bad = [it for it in notes if it["verdict"] != "held"]
    verdict = min((it["verdict"] for it in bad), default="held")
    print(f"{row:3} {verdict:6} {len(notes):3} judgements in {', '.join(sorted({it['episode'] for it in notes}))}")
    for note in bad:
        print(f"      {note['what']}: {note['evidence']}")
verdicts = {it["verdict"] for notes in rows.values() for it in notes}
sys.exit(1 if "broken" in verdicts else 2 if "error" in verdicts else 0)
