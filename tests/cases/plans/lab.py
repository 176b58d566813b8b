"""The scripts of this folder use the labs of two others."""

import importlib.util
import pathlib
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "rig"))
import rig  # noqa: E402


def lab_of(folder):
    spec = importlib.util.spec_from_file_location(folder, pathlib.Path(__file__).resolve().parents[1] / folder / "lab.py")
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module


services, imports = lab_of("services"), lab_of("imports")


def set_clock(lab, name, seconds):
    """Restarts a node with its time of day that far ahead."""
    lab.cloud.nodes[name].clock = f"{int(seconds):+}" if seconds else None
    lab.restart(name)


def hour(seconds):
    return time.strftime("%Y-%m-%dT%H:00Z", time.gmtime(seconds))


def play(*cases):
    """Plays the case that the first argument names."""
    rig.main({it.__name__: it for it in cases}[sys.argv[1]])
