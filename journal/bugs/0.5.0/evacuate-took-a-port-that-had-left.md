# `evacuate` took a port from another host, and left others behind

- **Found by** an outside test of the operator's tools.
- **Seen:** during an evacuation, Nova booted a server with one of its ports elsewhere. The command moved that port too, and cut the server off. A member could make it skip a port by its `device_owner`.
- **Cause:** it read each port once, and believed that attribute.
- **Fix:** the preparation and the activation each hold only for the revision that the command has seen. A port that has left is dropped, and one that Nova has taken is reported. Subports are read from their trunks, and no request may name the owner `Octavia:proxy`.
- **Test:** the two cases of `evacuation_beside_tenants.py`.
- **Cost:** one more read for each port.
