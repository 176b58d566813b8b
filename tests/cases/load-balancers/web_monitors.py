#!/usr/bin/env python3
"""Health monitors of pools behind proxies."""

import collections
import contextlib
import os
import pathlib
import ssl
import subprocess
import time

from rig.stage import TENANT, Stage, accept, lab, play, rig, serving, webs, website


def node(vm, heard):
    """An ingress on 30080, and a strict web server on 32100 that says it is well."""

    def talk(connection, _):
        with connection, contextlib.suppress(OSError):
            heard.add((request := connection.recv(999))[:10])
            connection.sendall(b"HTTP/1.0 %d -\r\n\r\n" % (200 if request.startswith(b"GET ") else 400))

    webs.mirror(vm.ns, "the ingress", 30080)
    accept(vm, 32100, talk)


def health_port():
    """An ingress takes the PROXY header. Its node says on another port, in plain HTTP, whether it is well. The control's pool sends no header."""
    stage, heard = Stage(), set()
    for vm in stage.vms:
        node(vm, heard)
    pool = stage.pool(stage.vms, "HTTP" if rig.CONTROL else "PROXY", 30080, member={"monitor_port": 32100})
    if rig.CONTROL:
        stage.listener("HTTP", 80, pool, insert_headers={"X-Forwarded-For": "true"})
    else:
        stage.listener("TCP", 80, pool)
    stage.monitor(pool, url_path="/healthz")
    time.sleep(5)
    served, states = sum("served by" in stage.browser().get().body for _ in range(10)), stage.states(pool)
    return served < 10 or set(states) != {"ONLINE"}, f"the checks began with {heard}, the members are {states}, and {served} of 10 requests were served"


def server_name():
    """A member takes TLS only for its site's name, which the monitor has as `domain_name`. The control's member takes any."""
    stage, names = Stage(), []
    certificate = stage.barbican.certify("shop.example")
    context = serving(certificate)

    def choose(_socket, name, _context):
        names.append(name)
        return None if rig.CONTROL or name == "shop.example" else ssl.ALERT_DESCRIPTION_UNRECOGNIZED_NAME

    context.sni_callback = choose
    for vm in stage.vms:
        website(vm, lambda _: (200, "well", {}), 8443, context)
    pool = stage.pool(stage.vms, port=8443, tls_enabled=True)
    stage.listener("TERMINATED_HTTPS", 443, pool, default_tls_container_ref=certificate.reference)

    def served():
        return sum(stage.browser(443, webs.trusting(certificate)).get().status == 200 for _ in range(10))

    if served() < 10:
        raise lab.Incomplete("the site does not work without a monitor")
    names.clear()
    stage.monitor(pool, "HTTPS", http_version=1.1, domain_name="shop.example")
    time.sleep(5)
    asked, count, states = set(names), served(), stage.states(pool)
    return count < 10 or set(states) != {"ONLINE"}, f"the checks asked for {asked}, the members are {states}, and {count} of 10 requests were served"


HAPROXY_MEMBER = """defaults
  mode http
  timeout client 9s
frontend site
  bind :8443 ssl crt {0}.both alpn {1}
  http-request deny deny_status 400 unless {{ req.ver 1.0 }} || {{ req.hdr(host) -m found }}
  http-request return status 200
"""
NGINX_MEMBER = """daemon off; master_process off; pid {0}.pid; error_log stderr; events {{}}
http {{ access_log off; client_body_temp_path /run; proxy_temp_path /run; fastcgi_temp_path /run; uwsgi_temp_path /run; scgi_temp_path /run;
  server {{ listen 8443 ssl {1}; ssl_certificate {0}.both; ssl_certificate_key {0}.both; return 200; }} }}
"""


def second_version():
    """The manual's recipe for TLS to a member, which offers HTTP/2. Only HTTP/1.0 may lack a host there. The control's offers no HTTP/2.

    The member is the nginx that $NGINX names, or else an HAProxy with that rule.
    """
    stage, path, nginx = Stage(members=1), "/run/member", os.environ.get("NGINX")
    certificate = stage.barbican.certify("shop.example")
    pathlib.Path(f"{path}.both").write_text(pathlib.Path(certificate.pem).read_text() + pathlib.Path(certificate.key).read_text())
    text = NGINX_MEMBER.format(path, "" if rig.CONTROL else "http2") if nginx else HAPROXY_MEMBER.format(path, "http/1.1" if rig.CONTROL else "h2,http/1.1")
    pathlib.Path(path).write_text(text)
    subprocess.Popen(["nsenter", f"--net=/run/netns/{stage.vms[0].ns}", *([nginx, "-e", "stderr", "-c"] if nginx else ["haproxy", "-q", "-f"]), path])
    pool = stage.pool(stage.vms, port=8443, tls_enabled=True)
    stage.listener("TERMINATED_HTTPS", 443, pool, default_tls_container_ref=certificate.reference)

    def served():
        return sum(stage.browser(443, webs.trusting(certificate)).get().status == 200 for _ in range(10))

    if not lab.wait_for(lambda: served() == 10, 10):
        raise lab.Incomplete("the site does not work without a monitor")
    monitor = stage.monitor(pool, "HTTPS", url_path="/health")
    time.sleep(5)
    version, count, states = stage.write("GET", f"healthmonitors/{monitor}")["healthmonitor"]["http_version"], served(), stage.states(pool)
    return count < 10 or states != ["ONLINE"], f"with a monitor of the http_version {version} the member is {states}, and {count} of 10 requests were served"


def beside_proxies():
    """Its member is on h2, which takes no proxy. Returns the pool too."""
    stage = Stage(hosts=3, members=0)
    stage.lab.cloud.command("proxies 0 h2")
    stage.vms.append(stage.lab.vm(TENANT, stage.network, "h2", security_groups=[stage.group]))
    website(stage.vms[0], lambda _: (200, "well", {}))
    pool = stage.pool(stage.vms)
    stage.listener("HTTP", 80, pool, insert_headers={"X-Forwarded-For": "true"})
    return stage, pool


def statuses(stage, pool, seconds):
    """Whether any new connection got a 503, or over a tenth got no answer, and the evidence."""
    began, seen, shown, last = time.monotonic(), collections.Counter(), set(), 0.0
    while (passed := time.monotonic() - began) < seconds:
        seen[status := stage.browser(limit=2).get().status] += 1
        last, shown = passed if status == 503 else last, shown | set(stage.states(pool))
        time.sleep(0.05)
    return seen[503] > 0 or seen[200] < 0.9 * seen.total(), f"the member is {sorted(shown)}, and new connections got {dict(seen)}, the last 503 after {last:.1f} s"


def agent_restart():
    """The agent beside one of two proxies is away for 5 s. The member is well throughout. The control's pool has no monitor."""
    stage, pool = beside_proxies()
    if not rig.CONTROL:
        stage.monitor(pool, delay=3, timeout=1, max_retries=5, max_retries_down=1)
    time.sleep(5)
    fault = stage.lab.cloud.kill("h0")
    time.sleep(5)
    fault.end()
    lab.wait_for(lambda: stage.lab.cloud.healthy("h0"), 20)
    return statuses(stage, pool, 20)


def sick_site(stage):
    """Its second member is sick: it fails its checks slowly, and gives each visitor a 500."""

    def sick(request):
        time.sleep(10 if request.path == "/health" else 0)
        return 500, "sick", {}

    website(stage.vms[0], lambda _: (200, "well", {}))
    website(stage.vms[1], sick)
    pool = stage.pool(stage.vms)
    stage.listener("HTTP", 80, pool, insert_headers={"X-Forwarded-For": "true"})
    stage.monitor(pool, url_path="/health", delay=5, timeout=3)
    if not lab.wait_for(lambda: sorted(stage.states(pool)) == ["ERROR", "ONLINE"], 30):
        raise lab.Incomplete(f"the members are {stage.states(pool)}")
    time.sleep(2)
    return pool


def visits(stage, pool, seconds=7):
    """Whether the sick member got a request, and the evidence."""
    began, all_, bad, shown = time.monotonic(), 0, [], set()
    while (passed := time.monotonic() - began) < seconds:
        all_, bad = all_ + 1, bad + [passed] * (stage.browser().get().body == "sick")
        shown |= {it["operating_status"] for it in stage.members(pool) if it["address"] == stage.vms[1].ip}
        time.sleep(0.03)
    return bool(bad), f"the member that the API shows as {sorted(shown)} got {len(bad)} of {all_} requests, the last {max(bad, default=0):.1f} s later"


def reweighted():
    """A member has failed its monitor, and its weight is changed. The control edits the other member."""
    stage = Stage()
    pool = sick_site(stage)
    ids = {it["address"]: it["id"] for it in stage.members(pool)}
    stage.write("PUT", f"pools/{pool}/members/{ids[stage.vms[0 if rig.CONTROL else 1].ip]}", {"member": {"weight": 2}})
    return visits(stage, pool)


if __name__ == "__main__":
    play([health_port, server_name, second_version, agent_restart, reweighted])
