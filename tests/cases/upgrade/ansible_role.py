#!/usr/bin/env python3
"""Plays ansible_role.sh, which says what it needs, in namespaces of its own."""

import os
import pathlib
import sys

script = pathlib.Path(__file__).resolve().with_name("ansible_role.sh")
os.execvp(
    "unshare",
    ["unshare", "--net", "--cgroup", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", script, *sys.argv[1:]],
)
