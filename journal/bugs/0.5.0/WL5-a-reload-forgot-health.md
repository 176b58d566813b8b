# WL5, RP7, RP2. A proxy forgot its members' health, or blamed them for its agent

- **Found by** an outside test of web load balancers, and an outside test that played other operators' reports.
- **Seen:** an edit of a failed member's weight sent it 150 requests, and a new proxy 30. One failed check beside an edit put a sound member out for 15 s. After its agent had been away for 5 s, a proxy answered 503 for 15 s (RP2).
- **Cause:** health lived in a process that each edit replaces. Only failing, unchanged members were carried over, and a new proxy served before it checked.
- **Fix:** the supervisor keeps the verdicts, and writes a row for every member of every new process, also after a crash. HAProxy resets a member's count of checks from such a row, so the supervisor changes a verdict that has been disputed for as long as that count takes. A new proxy listens only after its first checks, or 10 s. While the agent is away the checks are turned off, and one that fails just afterwards is undone.
- **Test:** `tests/haproxy/health.rs`, and the two in `web/src/health.rs`.
- **Cost:** a new proxy with a monitor is `ACTIVE` about 3 s later. A member that really fails while the agent restarts is noticed up to 11 s later.

What remains: an agent that is frozen or cut off keeps its socket, so its proxies still blame their members, and need `max_retries` good checks afterwards.
