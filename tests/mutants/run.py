"""Breaks each rule on purpose, one at a time, in a scratch copy, and says which check notices.

The simulator goes first. If it passes, the named crate's own tests get their turn. The exit code
is 1 if any mutant survives both, or no longer applies.
"""

import argparse
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "mutants"
TREE = TARGET / "tree"


class Unusable(Exception):
    """The mutant does not fit the code any more."""


def run(*command):
    env = {**os.environ, "CARGO_TARGET_DIR": str(TARGET), "RUST_BACKTRACE": "0"}
    env.setdefault("MESHGATE_ETCD", str(ROOT / "bin/etcd"))  # The scratch copy has no bin/.
    return subprocess.run(command, cwd=TREE, env=env, capture_output=True, text=True)


def copy_tree():
    """Writes only what differs, so that Cargo rebuilds only that."""
    listing = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    names = set(subprocess.check_output(listing, cwd=ROOT, text=True).splitlines())
    names = {name for name in names if (ROOT / name).is_file()}
    for path in TREE.rglob("*"):
        if path.is_file() and str(path.relative_to(TREE)) not in names:
            path.unlink()
    for name in names:
        wanted, copy = (ROOT / name).read_bytes(), TREE / name
        if not copy.exists() or copy.read_bytes() != wanted:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(wanted)


def mutate(source, mutant):
    """White space is ignored, so that formatting alone never breaks a mutant."""
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", mutant["find"])))
    mutated, count = re.subn(pattern, lambda _: mutant["put"], source)
    if count != 1:
        raise Unusable(f"its text is in {mutant['file']} {count} times")
    return mutated


def build(*arguments):
    built = run("cargo", *arguments, "--quiet")
    if built.returncode != 0:
        errors = [line for line in built.stderr.splitlines() if line.startswith("error")]
        raise Unusable(f"it does not compile: {errors[:1]}")


def simulate(seeds):
    build("build", "-p", "meshgate-sim")
    # As in the tests, there are five times as many focused seeds, and those may lose a connection.
    sweeps = [("ordinary", seeds, 1, ()), ("focused", 5 * seeds, 50, ("broken", "unreachable"))]
    for kind, count, limit, tolerated in sweeps:
        options = [f"--kind={kind}", f"--seeds={count}", f"--failures={limit}"]
        output = run(TARGET / "debug/meshgate-sim", *options).stdout
        failures = re.findall(r"^seed (\d+): \[(.+?)\]", output, re.MULTILINE)
        failures = [(int(seed), check) for seed, check in failures if check not in tolerated]
        if failures:
            seed, check = min(failures)
            return f"simulator: {check}, seed {seed}"
    return None


def test(selection):
    build("test", "--no-run", "-p", *selection.split())
    output = run("cargo", "test", "-p", *selection.split()).stdout
    failure = re.search(r"^test (\S+) \.\.\. FAILED", output, re.MULTILINE)
    return failure and f"test: `{failure[1]}`"


def judge(mutant, seeds):
    path = TREE / "crates" / mutant["file"]
    source = path.read_text()
    try:
        path.write_text(mutate(source, mutant))
        caught = mutant.get("simulate", True) and simulate(seeds)
        return caught or "tests" in mutant and test(mutant["tests"]) or "SURVIVED"
    except Unusable as why:
        return f"UNUSABLE: {why}"
    finally:
        path.write_text(source)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutants to run (default: all)")
    parser.add_argument("--seeds", type=int, default=300, help="for each (default: the tests' set)")
    args = parser.parse_args()
    mutants = tomllib.loads(Path(__file__).with_name("mutants.toml").read_text())
    if unknown := set(args.names) - mutants.keys():
        parser.error(f"no such mutant: {', '.join(unknown)}; see tests/mutants/mutants.toml")
    copy_tree()
    if failure := simulate(args.seeds):
        sys.exit(f"The code fails without any mutant ({failure}). Fix that first.")
    chosen = [mutants[name] for name in args.names or mutants]
    for selection in sorted({mutant["tests"] for mutant in chosen if "tests" in mutant}):
        if failure := test(selection):
            sys.exit(f"The code fails without any mutant ({failure}). Fix that first.")
    print("| mutant | what it does | caught by |\n|---|---|---|")
    verdicts = []
    for name in args.names or mutants:
        verdicts.append(judge(mutants[name], args.seeds))
        print(f"| {name} | {mutants[name]['does']} | {verdicts[-1]} |", flush=True)
    sys.exit(any(verdict.startswith(("SURVIVED", "UNUSABLE")) for verdict in verdicts))


if __name__ == "__main__":
    main()
