# Register 10: twice, a paused agent never went on

**How it showed.** In storms at `5476635` and `fb988c7`, under a load average of over 100. Both times another agent was killed within 3 ms of the pause.
See [the checks](../promise-checks.md).

**Cause.** Not found, and it did not recur. The loop has been rewritten since.

**Fix.** None. This was tried:

- 6,000 pauses of up to 4 s at random moments, with packets crossing every agent, and a host killed within 3 ms of about 950 of them. That ran three times, under a
  load average of about 100: on this code, on it in a time namespace as the storms use, and on 0.1.0. Packets flowed and the agent answered after every pause.
- The packet loop, the control thread, the alarm and the rings were read for lost wake-ups, and so was the loop of `5476635`. None was found. An interrupted wait is
  repeated, a source stays ready until it has run dry, and an agent with a TAP's file or a TUN never sleeps for over 20 ms.

**Test.** `agents_go_on_after_pauses_at_any_moment`, and the ignored `agents_go_on_after_thousands_of_pauses`. Neither has ever failed, so none can be expected to.

**Cost.** None.
