# B292: a scenario's guest spoke too late to meet a resting range

**How it showed.** `restore_of_forgotten_ports` failed once at a load average of 90. Its guest was answered on port 63,104, and `status` passed.

**Cause.** The scenario was wrong. A restore brings the guest's port back, and its host has no table for it. So the host asks for a fresh range, and gets one from the top once grants resume.
A guest whose first frame has shown a boot by then stays on a range from the backup, which rests. One that is still silent is moved to the fresh range, which gateways
rightly carry ([N40](N40-dark-after-a-restart-and-a-restore.md)). Nothing is dropped then, so `status` is right. The scenario raced: it called only after `meshgate wait`.
In the failed run the first frame came 0.64 s after the host had attached. With 0.55 to 4 s of delay before the call it failed in 10 runs of 11 (the time of the first grant varies too), and with 0.3 s or less in none of 3.
The backup was not too early: a port's ranges are granted in the write that creates it, and six of those failures had 3 s of rest before the backup.

**Fix.** Requests for ranges go from relays to API servers. The scenario cuts that road from just before the restore until the host has translated the guest's call, which takes about a second.
So the call has a port from the backup. The load, the hold-down and the demand are the same. `status` is still read 8 s after the call, and that time now includes `meshgate wait`.
It passes with those delays too.

**Reviewed** by someone else, by reading: the demand and its 8 s are the same, and the cut only makes certain what the scenario took for granted.

**Cost.** None.
