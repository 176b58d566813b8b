# K44. A rebooted agent waits for the store or for every relay (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#waits-that-are-not-bounded).
- **Proof:** in one history its disk is intact, and the silent relay is dead. In another it had newer config from that relay, and its disk is old. It sees the same in both, and in the second, forwarding would undo what it has confirmed. [The rule's entry](../../three-rules.md#after-a-reboot) has the designs that failed.
- **Test:** the case K44, which is expected to fail.
