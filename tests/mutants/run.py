"""Breaks each rule on purpose, one at a time, in a scratch copy, and says which check notices.

The named crate's own tests go first, because they are quick. If they pass, the simulator gets its
turn. A check counts only if it passes on the unchanged code. The exit code is 1 if any mutant
survives both, or no longer applies. A run that was stopped goes on from there, until a file changes.
"""

import argparse
import contextlib
import hashlib
import json
import os
import re
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "mutants"
TREE = TARGET / "tree"
PROGRESS = TARGET / "progress.json"
ENV = {
    "MESHGATE_ETCD": str(ROOT / "bin/etcd"),  # The scratch copy has no bin/.
    **os.environ,
    "CARGO_TARGET_DIR": str(TARGET),
    "CARGO_PROFILE_DEV_DEBUG": "false",
    "RUST_BACKTRACE": "0",
}
SIMULATOR = "simulator"


class Unusable(Exception):
    """The mutant does not fit the code any more."""


def copy_tree():
    """Writes only what differs, so that Cargo rebuilds only that. Returns a digest of it all."""
    listing = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    names = set(subprocess.check_output(listing, cwd=ROOT, text=True).splitlines())
    names = {name for name in names if (ROOT / name).is_file()}
    for path in TREE.rglob("*"):
        if path.is_file() and str(path.relative_to(TREE)) not in names:
            path.unlink()
    digest = hashlib.sha256()
    for name in sorted(names):
        wanted, copy = (ROOT / name).read_bytes(), TREE / name
        digest.update(name.encode() + wanted)
        if not copy.exists() or copy.read_bytes() != wanted:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(wanted)
        copy.chmod((ROOT / name).stat().st_mode)
    return digest.hexdigest()


def mutate(source, mutant):
    """White space is ignored, so that formatting alone never breaks a mutant."""
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", mutant["find"])))
    mutated, count = re.subn(pattern, lambda _: mutant["put"], source)
    if count != 1:
        raise Unusable(f"its text is in {mutant['file']} {count} times")
    return mutated


def build(*arguments):
    command = ["cargo", *arguments, "--quiet", "--message-format=short"]
    built = subprocess.run(command, cwd=TREE, env=ENV, capture_output=True, text=True)
    if built.returncode != 0:
        errors = [line for line in built.stderr.splitlines() if re.match(r"(\S+ )?error", line)]
        raise Unusable(f"it does not compile: {errors[:1]}")


def first_match(pattern, *command):
    """Stops the command, and all that it has started, at the first line that matches."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}
    with subprocess.Popen(command, cwd=TREE, env=ENV, process_group=0, **pipes) as child:
        try:
            return next(filter(None, (re.match(pattern, line) for line in child.stdout)), None)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)


def simulate(seeds):
    build("build", "-p", "meshgate-sim")
    # As in the tests, there are five times as many focused seeds, and those may lose a connection.
    # Any seed may lose one in a restore, so that catches no mutant.
    sweeps = [("ordinary", seeds, ""), ("focused", 5 * seeds, "(?!broken]|unreachable])")]
    for kind, count, unless in sweeps:
        options = [f"--kind={kind}", f"--seeds={count}", "--failures=50"]
        pattern = rf"seed (\d+): \[(?!broken-by-restore]){unless}(.+?)\]"
        if failure := first_match(pattern, TARGET / "debug/meshgate-sim", *options):
            return f"simulator: {failure[2]}, seed {failure[1]}"
    return None


def test(selection):
    arguments = ["-p", *selection.split()]
    if selection.startswith("meshgate-cli --test"):  # These start the other crates' programs too.
        arguments[:2] = ["--workspace"]
        build("build", "--bins", *arguments[:3])
    build("test", "--no-run", *arguments)
    failure = first_match(r"test (\S+) \.\.\. FAILED", "cargo", "test", *arguments)
    return failure and f"test: `{failure[1]}`"


def check(name, seeds):
    """What fails in the simulator, or in a selection of tests. `None` if nothing does."""
    return simulate(seeds) if name == SIMULATOR else test(name)


@contextlib.contextmanager
def applied(mutant):
    path = TREE / "crates" / mutant["file"]
    source = path.read_text()
    try:
        path.write_text(mutate(source, mutant))
        yield
    finally:
        path.write_text(source)


def judge(mutant, args, passing):
    """`passing` lists the checks that are known to pass on the unchanged code."""
    checks = [mutant["tests"]] if "tests" in mutant else []
    if mutant.get("simulate", True):
        checks.insert(0 if args.simulator_first else len(checks), SIMULATOR)
    for name in checks:
        if name not in passing:
            if failure := check(name, args.seeds):
                sys.exit(f"The code fails without any mutant ({failure}). Fix that first.")
            passing.append(name)
        try:
            with applied(mutant):
                if failure := check(name, args.seeds):
                    return failure
        except Unusable as why:
            return f"UNUSABLE: {why}"
    return "SURVIVED"


def misfits(mutants):
    for name, mutant in mutants.items():
        try:
            mutate((ROOT / "crates" / mutant["file"]).read_text(), mutant)
        except (Unusable, FileNotFoundError) as why:
            yield f"{name}: {why}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutants to run (default: all)")
    parser.add_argument("--seeds", type=int, default=300, help="for each (default: the tests' set)")
    parser.add_argument("--simulator-first", action="store_true", help="see what it catches (slow)")
    parser.add_argument("--fit", action="store_true", help="only check that each still applies")
    parser.add_argument("--minutes", type=float, help="begin no mutant after this long; exits with 2")
    args = parser.parse_args()
    mutants = tomllib.loads(Path(__file__).with_name("mutants.toml").read_text())
    if unknown := set(args.names) - mutants.keys():
        parser.error(f"no such mutant: {', '.join(unknown)}; see tests/mutants/mutants.toml")
    mutants = {name: mutants[name] for name in args.names or mutants}
    if stale := "\n".join(misfits(mutants)):
        sys.exit(f"{stale}\nMend these in tests/mutants/mutants.toml, since the code has changed.")
    if args.fit:
        return print(f"All {len(mutants)} mutants apply.")

    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped. Run it again to go on."))
    began, subject = time.monotonic(), [copy_tree(), args.seeds, args.simulator_first]
    progress = json.loads(PROGRESS.read_text()) if PROGRESS.exists() else {}
    if progress.get("subject") != subject:
        progress = {"subject": subject, "passing": [], "verdicts": {}}
    verdicts = progress["verdicts"]
    print("| mutant | what it does | caught by |\n|---|---|---|")
    for name, mutant in mutants.items():
        if name not in verdicts:
            if args.minutes and time.monotonic() - began > 60 * args.minutes:
                print(f"{len(mutants.keys() - verdicts.keys())} are left. Run it again to go on.")
                sys.exit(2)
            try:
                verdicts[name] = judge(mutant, args, progress["passing"])
            finally:
                PROGRESS.write_text(json.dumps(progress))
        print(f"| {name} | {mutant['does']} | {verdicts[name]} |", flush=True)
    sys.exit(any(verdicts[name].startswith(("SURVIVED", "UNUSABLE")) for name in mutants))


if __name__ == "__main__":
    main()
