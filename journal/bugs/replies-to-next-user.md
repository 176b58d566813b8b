# Simulated replies that reached a port's next user

**How it showed.** With the excuses `same-tuple` and `leftover-reply` off, 33 of 3,000 ordinary seeds gave a server's packet to
another VM, five of them in another tenant.

**Cause.** In every one the caller had lost its range, the range had rested for the simulator's whole hold-down of 0.5 s, and the
next user had called the same server from the same port. The real rests are 4 and 20 minutes, longer than any flow of datagrams.
TCP can outlast them, and there the product was at fault: see [late-segment](late-segment.md).

**Fix.** That one. And the simulator has a new check, `early-reply`: a reply may reach another VM only if its caller has lost that
port and a whole hold-down has passed.

**Test.** The simulator's fixed seeds.

**Cost.** None.
