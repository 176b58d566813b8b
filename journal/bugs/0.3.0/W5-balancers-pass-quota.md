# W5. Racing load balancers exceed the `port` quota

- **Found by:** an outside test of writes.
- **How it showed:** One at home and one on a shared network both got 201.
- **Cause:** Only `POST /ports` made a guest a lender first.
- **Fix:** Every kind that a guest can have does.
- **Test:** `balancers_on_two_owners_networks_share_one_quota_of_ports`.
- **Cost:** One more write before a project's first resource abroad.
