"""Sends requests to one cloud, and keeps its answers in a form that can be compared."""

import ipaddress
import json
import re
from typing import Any

from services import Keystone, http

UUID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
NAME = re.compile(r"<[\w-]+>")
# Each cloud chooses these for itself.
CHOSEN = {"created_at", "updated_at", "revision_number", "standard_attr_id"}
ORDERED = {"dns_nameservers"}
MISSING = "00000000-0000-4000-8000-000000000000"


def plural(kind: str) -> str:
    return f"{kind}s".replace("policys", "policies")


class Transcript:
    """Requests of a new project. In them and in the answers, `<name>` stands for a resource's id."""

    def __init__(self, url: str, keystone: Keystone) -> None:
        member = keystone.new_user("member")
        self.url, self.answers = url, dict[str, Any]()
        self.tokens = {"member": member["token"], "admin": keystone.admin}
        self.tokens["reader"] = keystone.new_user("reader", project=member["project"])["token"]
        other = keystone.new_user("member")
        self.tokens["other"] = other["token"]
        self.ids = {"<project>": member["project"], "<other>": other["project"], "<missing>": MISSING}
        # Addresses that a request named. Neutron picks the others at random.
        self.written = set[str]()
        public = self.send("GET", "networks?name=public")[1]["networks"][0]
        self.ids |= {"<public>": public["id"], "<public-subnet>": public["subnets"][0]}
        self.ids["<default>"] = self.send("GET", "security-groups")[1]["security_groups"][0]["id"]

    def fill(self, text: str) -> str:
        return NAME.sub(lambda name: self.ids.get(name[0], name[0]), text)

    def send(self, method: str, path: str, body: Any = None, by: str = "member", **headers: str) -> tuple[int, Any]:
        data = None if body is None else self.fill(json.dumps(body))
        self.written |= set(re.findall(r'"(?:\w+_)?ip_address": "([^"]*)"', data or ""))
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers |= {"X-Auth-Token": self.tokens[by], "Content-Type": "application/json"}
        reply = http.request(method, f"{self.url}/v2.0/{self.fill(path)}", data=data, headers=headers)
        return reply.status_code, reply.json() if reply.content.startswith(b"{") else None

    def path(self, kind: str, name: str = "") -> str:
        under = "floatingips/<ip>/port_forwardings"
        path = under if kind == "port_forwarding" else plural(kind).replace("_", "-")
        return f"{path}/<{name}>" if name else path

    def make(self, kind: str, called: str, fields: dict[str, Any], by: str = "member") -> None:
        """Something that later requests need."""
        status, body = self.send("POST", self.path(kind), {kind: fields}, by)
        assert status == 201, f"{self.url}: {kind} {fields}: {body}"
        self.ids[f"<{called}>"] = body[kind]["id"]

    def note(self, label: str, answer: Any) -> None:
        while label in self.answers:
            label += " again"
        self.answers[label] = answer

    def ask(self, method: str, path: str, body: Any = None, by: str = "member", label: str = "", **headers: str) -> Any:
        """A request whose answer is compared. Returns the body of a success."""
        status, reply = self.send(method, path, body, by, **headers)
        answer: dict[str, Any] = {"status": status}
        if status < 300:
            answer |= self.plain(reply) or {}
        elif reply and "NeutronError" in reply:
            answer["error"] = reply["NeutronError"]["type"]
        words = [f"{by}:" * (by != "member"), method, path, "" if body is None else json.dumps(body), *headers.values()]
        self.note(label or " ".join(filter(None, words)), answer)
        return reply if status < 300 else None

    def list(self, kind: str, query: str, ordered: bool = False, by: str = "member") -> None:
        """A list, of which only the members and the links are compared."""
        status, body = self.send("GET", f"{self.path(kind)}?{query}", by=by)
        answer: dict[str, Any] = {"status": status}
        if status == 200:
            found = [self.plain(item["id"]) for item in body[plural(kind)]]
            answer["found"] = " ".join(found if ordered else sorted(found))
            for link in body.get(f"{plural(kind)}_links", []):
                answer[link["rel"]] = sorted(self.plain(link["href"]).split("?")[1].split("&"))
        self.note(f"{by}: " * (by != "member") + f"GET {self.path(kind)}?{query}", answer)

    def plain(self, value: Any, key: str = "") -> Any:
        """Without what two right answers may differ in."""
        if key in CHOSEN:
            return type(value).__name__
        if isinstance(value, dict) and "fqdn" in value and self.is_chosen("ip_address", value["ip_address"]):
            spelled = re.sub("[.:]", "-", value["ip_address"])
            value = {name: inner.replace(spelled, "chosen") for name, inner in value.items()}
        if isinstance(value, dict):
            return {name: self.plain(inner, name) for name, inner in value.items()}
        if isinstance(value, list):
            items = [self.plain(item) for item in value]
            return items if key in ORDERED else sorted(items, key=order)
        if not isinstance(value, str):
            return value
        if self.is_chosen(key, value):
            return "chosen"
        for name, known in self.ids.items():
            value = value.replace(known, name)
        return UUID.sub("<new>", value.replace(self.url, ""))

    def is_chosen(self, key: str, value: str) -> bool:
        if key == "mac_address":
            return value.startswith("fa:16:3e") and not value.startswith("fa:16:3e:ab:cd")
        if key.endswith("ip_address") and "/" not in value and value not in self.written:
            return not value.endswith(".1") or ipaddress.ip_address(value) in ipaddress.ip_network("198.18.0.0/15")
        return False


def order(item: Any) -> str:
    """By what both clouds show."""
    keys = ["direction", "ethertype", "protocol", "id", "ip_address", "opt_name", "start", "destination", "nexthop"]
    return str([item.get(key) for key in keys] if isinstance(item, dict) else item)


def differences(neutron: Any, meshgate: Any, place: str = "") -> list[str]:
    """A line for each value that differs."""
    if isinstance(neutron, dict) and isinstance(meshgate, dict):
        if not place and neutron.get("status") != meshgate.get("status"):
            return [
                " ".join(
                    f"{it['status']} {it.get('error', '')}".strip() for it in (neutron, {"status": "->"}, meshgate)
                )
            ]
        pairs = [(key, neutron.get(key, "absent"), meshgate.get(key, "absent")) for key in sorted(neutron | meshgate)]
        return [line for key, a, b in pairs for line in differences(a, b, f"{place}.{key}")]
    if isinstance(neutron, list) and isinstance(meshgate, list) and len(neutron) == len(meshgate):
        return [line for a, b in zip(neutron, meshgate, strict=True) for line in differences(a, b, place)]
    same = json.dumps(neutron) == json.dumps(meshgate)
    return [] if same else [f"{place[1:]}: {json.dumps(neutron)} -> {json.dumps(meshgate)}"]
