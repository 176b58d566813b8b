# A host that is behind logs none of its firewall's drops

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** 50 datagrams were refused, with no line.
- **Cause:** such a packet waits for config, and was only counted when its time ran out.
- **Fix:** it is logged then, as any other drop.
- **Test:** `a_host_that_is_behind_logs_what_it_has_held_and_dropped`.
- **Cost:** its line comes with the host's first event after 200 ms.
