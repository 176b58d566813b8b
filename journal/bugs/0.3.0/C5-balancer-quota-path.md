# C5. Terraform cannot set a quota of load balancers

- **Found by:** an outside test with real clients.
- **How it showed:** `PUT /load-balancer/v2.0/quotas/ID` got 404.
- **Cause:** Paths needed `lbaas/`, which Octavia does not.
- **Fix:** It is added to a path that lacks it.
- **Test:** `octavias_paths_work_without_their_lbaas_too`.
- **Cost:** None.
