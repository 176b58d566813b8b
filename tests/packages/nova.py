"""Stands in for Nova's metadata API. It answers with the instance's id, if the request is signed."""

import hmac
import sys
from http.server import BaseHTTPRequestHandler
from socketserver import TCPServer

address, secret = sys.argv[1:]


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        instance = self.headers["X-Instance-ID"].encode()
        if self.headers["X-Instance-ID-Signature"] != hmac.new(secret.encode(), instance, "sha256").hexdigest():
            return self.send_error(403)
        self.send_response(200)
        self.send_header("Content-Length", len(instance))
        self.end_headers()
        self.wfile.write(instance)

    def log_message(self, *_):
        pass


TCPServer((address, 8775), Handler).serve_forever()
