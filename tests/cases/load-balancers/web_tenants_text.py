#!/usr/bin/env python3
"""A tenant's text stays text, and whatever the API takes is served."""

import contextlib
from collections.abc import Iterator

from rig import clients, web
from rig.web import CONTROL, LBAAS, OWNER, Json, Site, http, pool

import webs

ODD = ["a'b", 'a"b', "a\\", "a\\x41", "${HOME}", "$PATH", "%[src]", "100%", "a#b", "a b", "-i", "--", "{ a }", "a,b", "a)b(", "é漢😀", "!a", "||", "é" * 127, "a" * 255]
# Each has a value that it matches in every dialect that has it.
PATTERNS = {
    r"^(a|b)$": "a", r"(?i)A": "a", r"\d+": "1", r"[[:alpha:]]": "a", r"a{2,}": "aa", r"(?P<n>a)": "a", r"(?<n>a)": "a", r"\Aa\z": "a", r"\x41": "A", r"a|": "a",
    r".*|b": "a", r"é": "é", r"^caf.$": "cafe", r"^[é]$": "é", r"\x{6f22}": "漢", r"\u6f22": "漢", r"\p{Greek}": "α", r"\pL": "a", r"(?u)a": "a", r"(?-u)a": "a",
    r"(?x)a #b": "a", r"(?R)a": "a", r"(?U)a+": "a", r"\<a\>": "a", r"\b{start}a": "a", r"[a-z&&[^b]]": "a", r"[\w--b]": "a", r"[a[b]]": "a", r"[\w-]": "a", r"a**": "a",
    r"^*a": "a", r"a{70000}|b": "b", r"(?P<a.b>a)": "a", r"(?P<aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa>a)": "a", r"(?:(?:ab){30}){30}|b": "b", r"[:alpha:]": "a", r"\/": "/", r"a{,2}": "a",
}


def raw(address: str, head: str, path: str = "/") -> tuple[int, str]:
    with clients.connect("outside", address, 80, limit=20) as sock:
        sock.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\n{head}\r\n".encode())
        answer = sock.recv(65536).decode(errors="replace")
        return int(answer[9:12] or 0), answer


class Desk(Site):
    def __init__(self) -> None:
        super().__init__(hosts=2)
        network = self.dual(1)
        self.made = self.tree(network, http(pool(self.member(network, "h0", "one"))))
        self.listener, self.pool, self.address = self.made["listeners"][0]["id"], self.made["pools"][0]["id"], self.made["public"]

    def outcome(self) -> str | None:
        return clients.until(lambda: (it := webs.status(self.api, self.made["id"])) in ("ACTIVE", "ERROR") and it, 60)

    @contextlib.contextmanager
    def having(self, path: str, **body: Json) -> Iterator[str]:
        """Gives its id if it is served, and else nothing."""
        reply = self.api.judged("POST", f"{LBAAS}/{path}", body, OWNER)
        made = next(iter(reply.body.values()))["id"] if reply.ok else ""
        outcome = self.outcome() if reply.ok else reply.status
        if outcome != "ACTIVE":
            self.check(str(next(iter(body.values())))[-150:], outcome == 400, outcome)
        yield made if outcome == "ACTIVE" else ""
        if made:
            self.api.must("DELETE", f"{LBAAS}/{path}/{made}", who=OWNER)

    def rejecting(self, **rule: str) -> contextlib.AbstractContextManager[str]:
        return self.having("l7policies", l7policy={"listener_id": self.listener, "action": "REJECT", "rules": [rule]})


def values() -> tuple[bool, str]:
    site = Desk()
    for text in ODD:
        with site.rejecting(type="HEADER", key="X-A", compare_type="EQUAL_TO", value=text) as served:
            if served:
                site.check(f"the value {text[:20]}", (got := [raw(site.address, f"X-A: {it}\r\n")[0] for it in (text, "aA")]) == [403, 200], got)
        rules = [{"type": "PATH", "compare_type": "STARTS_WITH", "value": "/"}]
        for action, field, tail in (("REDIRECT_TO_URL", "redirect_url", ""), ("REDIRECT_PREFIX", "redirect_prefix", "/x")):
            url = f"https://b.example/{text}"[:255]
            with site.having("l7policies", l7policy={"listener_id": site.listener, "name": text, "action": action, field: url, "rules": rules}) as served:
                if served and text.isascii():
                    site.check(f"{field} {text[:20]}", f"location: {url}{tail}\r" in (got := raw(site.address, "", "/x")[1]), repr(got))
        monitor = {"pool_id": site.pool, "type": "HTTP", "delay": 5, "timeout": 5, "max_retries": 1, "url_path": f"/{text}"[:255]}
        for more in ({}, {"http_version": 1.1, "domain_name": text, "url_path": "/"}):
            with site.having("healthmonitors", healthmonitor=monitor | more) as served:
                if served:
                    site.check(f"a monitor with {text[:20]}", (got := raw(site.address, ""))[0] == 200, got[0])
    for key in ("a#b", "a$b", "a%b", "a'b", "-i", "a|b`~", "a" * 255):
        for kind, head in (("HEADER", f"{key}: v\r\n"), ("COOKIE", f"Cookie: {key}=v\r\n")):
            with site.rejecting(type=kind, key=key, compare_type="EQUAL_TO", value="v") as served:
                if served:
                    site.check(f"the {kind} {key[:20]}", (got := [raw(site.address, it)[0] for it in (head, "")]) == [403, 200], got)
        if site.api.judged("PUT", f"{LBAAS}/pools/{site.pool}", {"pool": {"session_persistence": {"type": "APP_COOKIE", "cookie_name": key}}}, OWNER).ok:
            site.check(f"APP_COOKIE {key[:20]}", (got := site.outcome()) == "ACTIVE", got)
    return site.verdict("odd text is refused, or served as it is")


def patterns() -> tuple[bool, str]:
    site = Desk()
    for pattern, value in list(PATTERNS.items())[: 10 if CONTROL else None]:
        with site.rejecting(type="HEADER", key="X-A", compare_type="REGEX", value=pattern) as served:
            if served:
                site.check(f"{pattern} on {value}", (got := raw(site.address, f"X-A: {value}\r\n")[0]) == 403, got)
    return site.verdict("each regular expression is refused, or matches")


def costly() -> tuple[bool, str]:
    """A value that a policy rejects is padded until the search gives up, and stands beside a harmless one."""
    site, evil = Desk(), "a" * 3000 + " bad"
    for kind, line in (("HEADER", "X-A: {}\r\n"), ("COOKIE", "Cookie: X-A={}\r\n")):
        with site.rejecting(type=kind, key="X-A", compare_type="REGEX", value="(a|b)*c|bad"):
            heads = [line.format(evil.replace(" ", "_")) + ("" if CONTROL else line.format("x")), line.format("bad")]
            site.check(kind, 200 not in (got := [raw(site.address, it)[0] for it in heads]), got)
    return site.verdict("no padded value gets round a policy")


def ordinary() -> tuple[bool, str]:
    """Everyday patterns, and a harmless request with a long path."""
    site, path = Desk(), "/api/" + "some-segment/" * 300
    for pattern in (r"^/api/.*\.json$", r".*\.(php|asp)$", r"(?i)select.*from", r"/[a-z-]+/admin", r"(wp-admin|xmlrpc|\.git|\.env|phpmyadmin)", r"^(/[^/]+)+\.bak$"):
        with site.rejecting(type="PATH", compare_type="REGEX", value=pattern):
            site.check(pattern, set(got := [raw(site.address, "", path[:it])[0] for it in (200, 1000, 3900)]) == {200}, got)
    return site.verdict("long paths pass")


web.play(values, patterns, costly, ordinary)
