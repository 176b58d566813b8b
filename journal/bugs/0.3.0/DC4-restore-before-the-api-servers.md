# DC4. A restore before the API servers' upgrade closes provider networks (open)

- **Found by:** an outside test of the operator's tools.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#a-restore-halfway-through-an-upgrade).
- **Cause:** a new epoch [marks provider networks as in doubt](B1-restore-gives-a-vlan-back.md#after-a-lost-store), and only an API server of 0.4.0 lifts that.
- **Fix:** none was attempted. Without the marks a VLAN can leak, and a lost store does not say which release its servers run. To refuse the restore would be worse than the bug.
- **Test:** the case DC4 is expected to fail.
