"""Plants bugs in a scratch copy of the product, and says whether `meshgate bench` catches each.

One build has them all, behind a switch. Each workload first runs with no bug on, and must pass.
The exit code is 1 if a bug survives, or is caught only by a symptom that is not its own.
"""

import argparse
import json
import os
import queue
import re
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from run import ROOT, TARGET, TREE, Unusable, build, copy_tree, mutate

HERE = Path(__file__).with_name("planted")
BIN, OUT = TARGET / "planted-bin", TARGET / "planted-out"
CORES_PER_RUN = 2
PORTS_PER_RUN = 1000
# How the report words each limit that a run can miss.
LIMITS = {
    "first_try": "^first try",
    "tenant_first_try": "^tenant",
    "standing_first_try": "^standing",
    "active_first_try": "^newly ACTIVE",
    "spot_check": "^spot check",
    "never": "refused or never",
    "effect_ms": "to take effect",
}


def fit(hook, tree):
    """Searches the whole crate, so that moving code breaks no hook. Returns each file as it would be."""
    put = hook.get("put") or f"{hook['find']}\n{hook['after']}"
    put = put.replace("planted::", "meshgate_model::planted::")
    planted = {}
    for path in (tree / "crates" / hook["crate"] / "src").rglob("*.rs"):
        try:
            planted[path] = mutate(path.read_text(), {**hook, "file": path, "put": put})
        except Unusable:
            pass
    return planted


def misfit(hook, tree):
    if len(fit(hook, tree)) != 1:
        return f"`{hook['find']}` must be in crates/{hook['crate']} exactly once"


def plant(hook):
    """Returns why it does not fit."""
    if why := misfit(hook, TREE):
        return why
    for path, source in fit(hook, TREE).items():
        path.write_text(source)


def build_with(hooks):
    """Keeps the last build until a file changes, so that bugs can be tried a few at a time."""
    digest, stamp = copy_tree(), BIN / "digest"
    if stamp.exists() and stamp.read_text() == digest:
        return
    stamp.unlink(missing_ok=True)
    model = TREE / "crates/core/model/src"
    shutil.copy2(HERE / "switch.rs", model / "planted.rs")
    with open(model / "lib.rs", "a") as lib:
        lib.write("pub mod planted;\n")
    if misfits := list(filter(None, map(plant, hooks))):
        raise Unusable(".\n".join(misfits))
    build("build", "-p", "meshgate-cli", "-p", "meshgate-lab", "-p", "meshgate-agent")
    BIN.mkdir(exist_ok=True)
    built = [TARGET / "debug" / name for name in ("meshgate", "meshgate-lab", "meshgate-agent")]
    for program in [*built, ROOT / "bin/etcd"]:
        shutil.copy(program, BIN)
    stamp.write_text(digest)


def bench(name, bug, port_ranges):
    """Returns the report, and how many processes the bug struck in."""
    out, ports = OUT / name, port_ranges.get()
    shutil.rmtree(out, ignore_errors=True)
    switch = {"BUG": bug.get("switch", name), "SHARE": bug.get("share"), "HOST": bug.get("host")}
    env = os.environ | {f"PLANTED_{key}": str(value) for key, value in switch.items() if value}
    command = [BIN / "meshgate", "bench", HERE / f"{bug.get('workload', 'calm')}.toml"]
    command += ["--out", out, "--ports", ports, *(f"--set={it}" for it in bug.get("sets", []))]
    ran = subprocess.run(command, env=env, capture_output=True, text=True)
    port_ranges.put(ports)
    if not (out / "report.json").exists():
        raise Unusable(f"the run `{name}` could not be made: {ran.stderr.strip()[-300:]}")
    logs = (log.read_text(errors="replace") for log in out.glob("*/logs/*"))
    struck = sum("the planted bug has struck" in log for log in logs)
    return json.loads((out / "report.json").read_text()), struck


def findings(report):
    """What the report holds against the run, in words, by name."""
    found = {name: f"{count:,} `{name}`" for name, count in report["violations"].items() if count}
    for name, words in LIMITS.items():
        if missed := [failure for failure in report["failures"] if re.search(words, failure)]:
            found[name] = missed[0]
    if (cores := report["cost"]["cores_by_role"]["children"]) > 0.2:
        found["children"] = f"{cores:.1f} cores in child processes"
    for flaw in report["invalid_because"]:
        if flaw.startswith("a fault did not hold"):
            found["escape"] = f"an invalid run: {flaw.split(';')[0]}"
    return found


def judge(bug, report, struck):
    found = findings(report)
    words = ", ".join(found.values())
    if report["verdict"] == "invalid" and "escape" not in found:
        return f"INVALID RUN: {'; '.join(report['invalid_because'])}"
    if not struck:
        return "UNUSABLE: it never struck"
    if not found:
        return "SURVIVED"
    return words if found.keys() & set(bug["shows"]) else f"SURVIVED, but for {words}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to try (default: all)")
    jobs = max(1, min(8, len(os.sched_getaffinity(0)) // CORES_PER_RUN))
    parser.add_argument("--jobs", type=int, default=jobs, help="runs at a time (default: by cores)")
    parser.add_argument("--fit", action="store_true", help="only check that each hook still applies")
    args = parser.parse_args()
    listed = tomllib.loads((HERE / "bugs.toml").read_text())
    if args.fit:
        if misfits := [why for hook in listed["hook"] if (why := misfit(hook, ROOT))]:
            raise Unusable(".\n".join(misfits))
        return print(f"All {len(listed['hook'])} hooks apply.")
    if unknown := set(args.names) - listed["bug"].keys():
        parser.error(f"no such bug: {', '.join(unknown)}; see tests/mutants/planted/bugs.toml")
    bugs = {name: listed["bug"][name] for name in args.names or listed["bug"]}
    build_with(listed["hook"])

    port_ranges = queue.Queue()
    for first in range(20_000, 20_000 + args.jobs * PORTS_PER_RUN, PORTS_PER_RUN):
        port_ranges.put(f"{first}-{first + PORTS_PER_RUN - 1}")
    workloads = sorted({bug.get("workload", "calm") for bug in bugs.values()})
    controls = {f"control-{workload}": {"workload": workload} for workload in workloads}
    with ThreadPoolExecutor(args.jobs) as pool:

        def run_all(runs):
            return zip(runs, pool.map(lambda name: bench(name, runs[name], port_ranges), runs))

        for name, (report, _) in run_all(controls):
            if report["verdict"] != "passed":
                why = "; ".join(report["failures"] + report["invalid_because"])
                sys.exit(f"The run with no bug is {report['verdict']} ({why}). See {OUT / name}.")
        print("| planted bug | what it does | the benchmark reports |\n|---|---|---|")
        verdicts = []
        for name, result in run_all(bugs):
            verdicts.append(judge(bugs[name], *result))
            print(f"| {name} | {bugs[name]['does']} | {verdicts[-1]} |", flush=True)
    sys.exit(any(verdict.startswith(("SURVIVED", "UNUSABLE", "INVALID")) for verdict in verdicts))


if __name__ == "__main__":
    try:
        main()
    except Unusable as why:
        sys.exit(f"{why}. Mend tests/mutants/planted/bugs.toml if the code has changed.")
