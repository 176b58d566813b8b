# Creating a port drops a server's answers by way of a VM that forwards

- **Found by:** an outside test of the first fixes after 0.3.0.
- **Showed as:** 721 of 15,000 answers were dropped as `egress_denied` while 100 ports were created.
- **Cause:** a forwarder's host had begun to check every sender that is behind, since a port that comes or goes changes an address's groups. It still took an answer for a call.
- **Fix:** [the sender marks its answers](F8-stale-answers-refused.md). That should have come first.
- **Test:** `a_stale_servers_answers_need_only_its_ingress_rule_whatever_its_client_is`.
- **Cost:** during an upgrade, such answers from an older host that is behind are still dropped, unless its egress rules allow them.
