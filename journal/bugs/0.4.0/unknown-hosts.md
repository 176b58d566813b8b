# A server took an agent that it could not hear for one that was gone

- **Found by** outside tests of 0.3.0, as [S13](../0.3.0/S13-wait-missed-a-relays-agents.md) and [EB15](../0.3.0/EB15-down-after-a-control-planes-restart.md).
- **Seen:** `GET /meshgate/v1/wait` said `done` at a server that missed a relay, while a host there lacked the change. And a server that restarted with all relays called running ports `DOWN`.
- **Cause:** each answer had its own idea of what silence means.
- **Fix:** `writer/presence.rs` says whether an agent is present, absent or unknown. A host that has yet to report is unknown for 3 s after the server first hears a relay. A wait is not `done` while another server may hear an agent that this one lacks.
- **Tests:** the cases S13b and EB15, and `a_server_that_starts_with_its_relays_calls_no_port_down_until_hosts_have_had_time_to_return`.

## What is left

A relay that no server hears still counts as dead, for a wait and for a host that was seen to leave. Otherwise no wait would end while a zone is down, and no dead host's port would read `DOWN` beside a dead relay.
So servers that share no relay can still call a working port `DOWN`. Nothing that they hear tells that from a dead relay and a dead host.
