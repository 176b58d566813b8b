# K20: a load balancer's totals fall (open)

**Found by** the project's own review.

**How it showed.** It was read from the code: they lack a host's part while that is silent, and lose it at its reboot.

**Cause.** The API adds up what hosts hold at that moment.

**Fix.** None was attempted, and there is no test.
