# CG5: a proxy shuns a restarted API server

- **Found by** an outside test of the late fixes.
- **Seen:** It stayed with a server that took 2 s, beside a healthy one.
- **Cause:** [CE2's fix](CE2-slow-nova-beside-a-dead-server.md) judged a server by one request for 10 minutes, also if it had failed.
- **Fix:** A server that has left a request unanswered is checked every 2 s, and counts again once it answers. A failure or a slow answer is remembered for 15 s, and twice as long after each try that goes no better.
- **Test:** two in the proxy's `servers.rs`, and the case CG5. CE2, CG2 and K56 still pass.
- **Cost:** those checks, for up to 10 minutes. While Nova is slow and one server cannot reach it, 6 requests fail in the first 10 minutes, where one did.
- **Rejected:** only a shorter memory. Guests would again wait for a dead server, which a check can do for them.
