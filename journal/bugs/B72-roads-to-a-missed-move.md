# B72: a live gateway that had seen a floating IP's move was not waited for

**How it showed.** In an attack on [N72](N72-missed-move-of-a-floating-ip.md). After a restore, a gateway that had missed the move sent the later VM's replies to the earlier one in four more ways:

- The other gateway got the restore over a second later, and so could not answer in time.
- There were 2,000 floating IPs, and that second was over before it had asked about more than 150.
- It had missed only the last second, took its config for current, and never asked.
- A third gateway that had missed the move too could answer that the address had not changed VMs.

**Cause.** It went by the clock, although the others' reports showed that it had been behind them.

**Fix.** While it hears a gateway that was further on before the restore, its floating IPs and forwards wait for that one's answer, for one rest at most. Each answer brings the next questions.
A gateway that may have missed a move answers only for what it has carried.

**Test.** Each of these failed before: `a_floating_ip_waits_for_a_gateway_that_was_further_on_and_gets_the_restore_late`, `thousands_of_floating_ips_are_asked_about_at_once`,
`a_gateway_that_has_missed_only_the_last_second_asks_once_it_hears_of_that`, `one_that_may_have_missed_a_move_itself_does_not_clear_a_floating_ip_for_another`.

**Cost.** If a gateway was further on, is heard, and does not get the restore or cannot say what it has carried, the others carry no floating IP or forwarded UDP port for up to 4 minutes.
Nobody waits like that for one that is dead, was no further on, or runs 0.1.0. No new format.
