# CF6. Release 0.3.0 takes the answers to a spare port for a health check's (open)

- **Found by** an outside test of [K35](K35-no-udp-after-a-lost-table.md)'s fix, which brought it.
- **Seen:** [The known issues](../../../docs/known-issues.md#spare-ports-under-030) say how it shows.
- **Cause:** That release gives a monitor every answer to a port from 60,000, and uses all from 1,024 up to there itself.
- **No other ports will do.** Those below 1,024 would give any client what servers allow only a privileged one. Spare ports could wait for the end of the upgrade, but hosts are not told of that. It was not attempted.
  Without the fix, those flows would not have opened for 192 s, so it stays.
- **Test:** the case CF6.
