"""Calls the API as this control machine's admin, and prints the object in the answer.

create.py KIND FIELDS creates one, and create.py PATH BODY puts that.
"""

import json
import ssl
import sys
import urllib.error
import urllib.request

with open("/etc/meshgate/cluster.json") as file:
    cluster = json.load(file)
path, body = sys.argv[1:]
method = "PUT" if "/" in path else "POST"
if method == "POST":
    path, body = f"{path}s", json.dumps({path.replace("-", "_"): json.loads(body)})
headers = {"X-Auth-Token": cluster["tokens"]["admin"], "Content-Type": "application/json"}
request = urllib.request.Request(f"{cluster['api'][0]}/v2.0/{path}", body.encode(), headers, method=method)
try:
    answer = json.load(urllib.request.urlopen(request, context=ssl.create_default_context(cafile="/etc/meshgate/ca.pem")))
except urllib.error.HTTPError as error:
    sys.exit(error.read().decode())
print(json.dumps(next(iter(answer.values()))))
