"""An API caller that records every attempt."""

import http.client
import json
import socket
import struct
import time
import uuid
from collections import namedtuple

from layout import endpoint
from record import Call

TIMEOUT = 8
RETRY_PAUSE = 0.1
RETRY_LIMIT = 60
UNSETTLED = (0, 429, 503, 504)
# Closing by a reset frees our port at once. In TIME_WAIT, a few hundred calls a second use up all.
NO_LINGER = socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)

Answer = namedtuple("Answer", "status body headers")


class Client:
    def __init__(self, cluster, recorder, random, tenant=None):
        self.servers = cluster.of("api")
        self._token, self._recorder = cluster.token, recorder
        self._random, self._tenant = random, tenant

    def request(self, server, method, path, body=None, key=None, timeout=TIMEOUT):
        headers = {"X-Auth-Token": self._token, "Content-Type": "application/json"}
        if key:
            headers["Idempotency-Key"] = key
        address = endpoint(server.addresses["listen"])
        connection = http.client.HTTPConnection(*address, timeout=timeout)
        try:
            connection.connect()
            sock = connection.sock
            connection.request(method, path, body and json.dumps(body), headers)
            reply = connection.getresponse()
            # Only now: a reset after a timeout would call off a write that might have landed late.
            sock.setsockopt(*NO_LINGER)
            return Answer(reply.status, json.loads(reply.read() or "null"), reply.headers)
        except (OSError, http.client.HTTPException):
            return Answer(0, None, {})
        finally:
            connection.close()

    def once(self, action, subject, method, path, body=None, key=None):
        """One attempt, at any server."""
        server = self._random.choice(self.servers)
        start = time.time()
        answer = self.request(server, method, f"/v2.0/{path}", body, key)
        call = Call(
            op=key or str(uuid.uuid4()),
            action=action,
            subject=subject,
            tenant=self._tenant,
            server=server.name,
            start=start,
            end=time.time(),
            status=answer.status,
            replayed="Idempotent-Replayed" in answer.headers,
            tenant_id=int(answer.headers.get("X-Meshgate-Tenant", 0)),
            version=int(answer.headers.get("X-Meshgate-Version", 0)),
        )
        self._recorder.add(call)
        return answer

    def settle(self, action, subject, method, path, body=None):
        """Repeats a write under one key until its outcome is known."""
        key, give_up = str(uuid.uuid4()), time.time() + RETRY_LIMIT
        while time.time() < give_up:
            answer = self.once(action, subject, method, path, body, key)
            if answer.status not in UNSETTLED:
                return answer
            time.sleep(RETRY_PAUSE)
        raise TimeoutError(f"{method} {path} had no outcome in {RETRY_LIMIT} s")

    def must(self, action, subject, method, path, body=None):
        answer = self.settle(action, subject, method, path, body)
        if answer.status >= 300:
            raise RuntimeError(f"{method} {path} got {answer.status}: {answer.body}")
        return answer.body

    def create(self, kind, action="setup", subject=None, **fields):
        body = {kind: {"project_id": self._tenant, **fields}}
        return self.must(action, subject, "POST", kind.replace("_", "-") + "s", body)[kind]
