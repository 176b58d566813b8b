"""What these cases share."""

import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "tools"))
import tools  # noqa: E402

# isort: split
from cloud import WORK  # noqa: E402


def save_fleet(lab):
    """Returns the flags with which a command reaches the store and reads that file."""
    pathlib.Path(f"{WORK}/saved.json").write_text(lab.cloud.command("fleet").stdout)
    return f"{lab.cloud.store_flags()} --fleet {WORK}/saved.json"


def restore(lab, flags):
    if lab.run(f"restore {WORK}/backup --epoch {next(lab.epochs)} {flags}").returncode or not lab.opens():
        raise tools.Incomplete("the restore failed")


def play(*cases):
    """Plays the case that the first argument names."""
    tools.main({it.__name__: it for it in cases}[sys.argv[1]])
