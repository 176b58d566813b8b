# K67: `meshgate drain` took a paused gateway for an idle one

**Found by** an outside review of the known bugs.

**How it showed.** After a pause of 1.4 s it said that the gateway carries nothing, while the border router went on sending.

**Cause.** It counted only forwarded packets, and a gateway that has stalled drops what waited as overdue. A stop by SIGTERM had the same mistake.

**Fix.** The command counts late drops too, and asks twice, since the first answer after a stall comes before the queue is read. A stopping gateway begins its quiet second anew after a stall.

**Test.** `a_stopping_gateway_does_not_take_its_own_stall_for_quiet`, and for the command the case K67.
