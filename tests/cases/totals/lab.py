"""The scripts of this folder use the labs of others."""

import importlib.util
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "rig"))
import rig  # noqa: E402


def borrow(folder, name="lab"):
    path = pathlib.Path(__file__).resolve().parents[1] / folder / f"{name}.py"
    spec = importlib.util.spec_from_file_location(f"{folder}_{name}", path)
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module


def play(*cases):
    """Plays the case that the first argument names."""
    rig.main({it.__name__: it for it in cases}[sys.argv[1]])
