# FC7. A status page in JSON took Nova's events

- **Found by** an outside test of EB1's fix.
- **Seen:** a proxy answered 200 with `{"status": "maintenance"}`, and a saved `network-vif-deleted` was lost.
- **Cause:** any JSON counted as Nova's answer.
- **Fix:** it must list `events`. An empty 200 still counts.
- **Test:** `a_status_page_in_novas_place_takes_no_event`, and the case FC7.
