# Three kinds of verdict never reach a firewall log

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** a stateless port logged 1 of 50 datagrams by its floating IP. A server's refused answers, and a scan without SYNs, got no line.
- **Cause:** the callers chose what to log by a flow's state and by the direction in a drop's reason.
- **Fix:** a verdict is logged at the port that gave it, in the packet's direction. A refusal by a stale sender's rules, which was logged as the receiver's, is not.
- **Test:** the last three in `firewall_logs.rs`.
- **Cost:** a late segment of a closed connection gets a line too.
