# XD6. Kolla's inventory put the cloud's public API on a gateway

- **Found by** an outside test against other software's documents.
- **Seen:** guests whose host used that gateway could not call Keystone.
- **Cause:** a gateway drops guests' calls to its own addresses, and the inventory made gateways of the group `network`.
- **Fix:** gateways have a group of their own, and the playbook refuses one in `loadbalancer` if there is an external VIP.
- **Test:** none. No Kolla-Ansible has run the new check.
