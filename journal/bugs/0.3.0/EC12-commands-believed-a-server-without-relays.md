# EC12. `evacuate` and `wait` believed a first server that reached no relay

- **Found by:** an outside test of the operator's tools.
- **How it showed:** `evacuate` said that no other host was connected, and `wait` failed although all was live. The second server was well.
- **Cause:** `evacuate` asked only the first server. `wait` asked the others only if the first had said `done` ([S13](S13-wait-missed-a-relays-agents.md)).
- **Fix:** `evacuate` starts at the server that `status` would go by. `wait` asks the others whenever the first names no straggler.
- **Test:** the cases EC12a and EC12b.
- **Cost:** `evacuate` first asks each server for its status, for at most 4 s. Such a `wait` still uses up its timeout at the first server.
