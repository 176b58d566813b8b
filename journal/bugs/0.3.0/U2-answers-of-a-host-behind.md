# Creating a port drops a server's answers by way of a VM that forwards

- **Found by:** an outside test of the first fixes after 0.3.0.
- **Showed as:** 721 of 15,000 answers were dropped as `egress_denied` while 100 ports were created.
- **Cause:** a forwarder's host had begun to check every sender that is behind, since a port that comes or goes changes an address's groups. It still took an answer for a call.
- **Fix:** [the sender marks its answers](F8-stale-answers-refused.md). That should have come first.
- **Test:** `a_stale_servers_answers_need_only_its_ingress_rule_whatever_its_client_is`.
- **During an upgrade** an older host marks nothing, so its answers were still dropped. But a host that lacks only ports can be wrong only by a rule with a remote group. So an unmarked packet's egress rules
  are now applied again only if one has that. Test: `an_older_servers_answers_pass_a_forwarder_while_ports_are_created`.
- **Remains:** an older server that has such an egress rule, and none that allows its answer. That answer and a call to a former member are the same bytes.
