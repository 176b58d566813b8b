#!/usr/bin/env python3
"""The import of a load balancer with L7 policies."""

from rig import CONTROL, play
from rig.octavia import Source


def pattern(word):
    """Meshgate takes no lookahead, which the control does without."""
    return {"compare_type": "REGEX", "value": word if CONTROL else f"(?={word})"}


def lost_rule():
    """Only staff may reach the office, by a rule that is lost."""
    source = Source()
    staff = {"type": "HEADER", "key": "X-Role"} | pattern("staff")
    source.policy("REDIRECT_TO_POOL", {"value": "/office"}, staff, redirect_pool_id=source.pools["office"]["id"])
    source.neutron.run("--accept rules")
    source.boot()
    got = {path: source.get(path) for path in ("/", "/office")}
    return got != {"/": "pages", "/office": "pages" if CONTROL else 403}, f"a stranger gets {got}"


def lost_only_rule():
    """A policy that rejects loses its only rule."""
    source = Source()
    source.policy("REJECT", pattern("/admin"))
    source.neutron.run("--accept rules")
    source.boot()
    return (got := source.get("/admin")) != 403, f"/admin gets {got}"


def again():
    """The project gains a port between two imports. In the control its listener has no policy."""
    source = Source()
    if not CONTROL:
        source.policy("REJECT", {"value": "/admin"})
    source.neutron.run()
    source.neutron.port(source.subnet, 77, source.group)
    done = source.neutron.run(must=False)
    return done.returncode != 0, f"the second import exits with {done.returncode}"


play(lost_rule, lost_only_rule, again)
