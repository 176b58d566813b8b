# A15. A project's ports do not come oldest first

- **Found by:** an outside test of the API.
- **How it showed:** Ports made in turn at home and on a shared network came as 1, 3, 0, 2.
- **Cause:** Lists were ordered by tenant first.
- **Fix:** A project's rows from several tenants are merged by `created_at`.
- **Test:** `a_projects_ports_come_oldest_first_from_all_owners_networks`.
- **Cost:** Such a list is sorted. A marker that is gone has no time, so the page begins at its neighbour's, and may repeat rows. Within one second, the order is still by tenant.
