# EC6. A retirement took a former machine's silence for the present one's

- **Found by** an outside test of the operator's tools.
- **Seen:** a dead host was retired, and joined again. When it was retired while well, the command waited 10 s and said that its last counts were lost.
- **Cause:** it looked for the name in the month's `silent_hosts`, which rightly keeps the former machine.
- **Fix:** a ledger also says who missed its latest reading, as `unheard_now`, and the command goes by that.
- **Weighed:** ending a name's silence when its successor answers. That hides a machine that was never read.
- **Test:** the case EC6.
