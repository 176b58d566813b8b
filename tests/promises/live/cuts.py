"""Cuts between processes that share one address. Packets vanish both ways, without a reset."""

from contextlib import contextmanager

from .sandbox import sh


def prepare(nodes):
    """Marks each connection with the group of the process that opened it."""
    marks = [f"ct state new meta skgid {n.group} ct mark set {n.group}" for n in nodes]
    _add_table("openers", "output", marks)


@contextmanager
def cut(node, peers):
    table = f"cut{node.group}"
    _add_table(table, "input", [_drop([node], peers), _drop(peers, [node])])
    yield
    sh(f"nft delete table ip {table}")


def _drop(callers, servers):
    groups = ", ".join(str(node.group) for node in callers)
    ports = ", ".join(str(port) for node in servers for port in node.ports())
    return f"meta l4proto {{ tcp, udp }} ct mark {{ {groups} }} ct original proto-dst {{ {ports} }} drop"


def _add_table(name, hook, rules):
    body = "\n".join([f"type filter hook {hook} priority 0", *rules])
    sh("nft -f -", stdin=f"table ip {name} {{\nchain rules {{\n{body}\n}}\n}}\n")
