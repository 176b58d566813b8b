# B153: a gateway told no other what hosts had named

**How it showed.** [B73](B73-host-with-the-release.md) left it open. Of two gateways on old disks, the one that did not reach the witness served the released address.

**Cause.** Reports passed on only a veto.

**Fix.** A gateway names to the others what it has heard from witnesses and from relays: in its answers, and ahead of each report while it has no current config. That also passes by way of a host.

**Test.** `a_gateway_passes_on_what_a_host_has_named`.

**Cost.** One more packet with each such report, and two new messages between gateways, which 0.1.0 drops. A stolen host's word reaches every unconfirmed gateway, as its veto does.

**Attacked.** Half a list was passed on as whole: [B241](B241-pages-that-another-lacks.md).
