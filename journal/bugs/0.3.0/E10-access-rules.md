# E10. A credential that is limited to `network` deletes load balancers

- **Found by:** an outside test of the import and the connectors.
- **How it showed:** That got 204, and one for `load-balancer` got 401.
- **Cause:** Rules were always those of `network`, matched against the rewritten path.
- **Fix:** The route's own reading of the path decides the service, and rules see the path as it was sent.
- **Test:** `a_credential_for_networks_or_for_load_balancers_does_not_work_for_the_other`.
- **Cost:** None.
