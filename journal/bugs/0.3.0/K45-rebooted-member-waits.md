# K45. A store member that reboots beside a dead one leaves no majority (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#waits-that-are-not-bounded).
- **Proof:** it may have saved a write with the dead member alone, and have come back on an older disk. It and the third member then hold the bytes of a history without that write. To vote would lose it.
- **Test:** the case K45, which is expected to fail.
