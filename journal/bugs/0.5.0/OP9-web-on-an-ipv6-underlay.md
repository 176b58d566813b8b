# OP9, XD5. `meshgate run web` could not start on an IPv6 underlay

- **Found by** an outside test of the operator's tools.
- **Seen:** it ended with "invalid value 'fd00::1:9698'".
- **Cause:** an address and a port were joined as text.
- **Fix:** `CONTROL` is parsed as it is elsewhere.
- **Test:** `a_supervisor_of_web_proxies_is_given_control_machines_of_either_ip_version`.
