# L10: a monitor whose timeout was over its delay missed its limit

**Found by** an outside test of load balancers.

**How it showed.** With delay 2, timeout 5 and 3 retries, a hung member got connections for 16.7 s, against a limit of 11.1 s.

**Cause.** One check ran at a time, so silent ones were a timeout apart.

**Fix.** A check starts every `delay`, with up to `max_retries_down` under way. A result outdates the checks before it. The first attempt looped for ever: all checks of a process had one number, the low half of a nonce, so a late answer had also counted for the next check.

**Test.** `a_timeout_over_the_delay_does_not_slow_the_checks`.

**Cost.** Up to 10 checks of one member at a time.

**Not taken.** Refusing such a monitor would break configs that are accepted today.
