# B111: beside a dead gateway, most floating IPs stayed dark after a restore

**How it showed.** In an attack on [B72](B72-roads-to-a-missed-move.md). Of three gateways one was dead, and another one change further on. At the third, 256 of 300 floating IPs
still waited 30 s after the restore, for questions that were never sent. That wait lasts 4 minutes.

**Cause.** Each round of probes repeats the next 64 open questions, but only every fifth round goes to a gateway that answers. Beside a dead one no question is ever closed,
so the live one could get the same 64 each time. B72 made floating IPs wait for those answers. Doubted NAT ranges already did.

**Fix.** Only a round for all gateways takes the next questions. And the questions that an answer brings go on from the last to the first.

**Test.** `floating_ips_come_back_beside_a_dead_gateway_however_many_there_are` failed before.

**Cost.** In the other rounds a silent gateway gets only the latest 16 questions. No format changes.

**Attacked.** In 160 runs of a unit test: 15 to 5,000 floating IPs, counts around 16 and 64, with and without a dead gateway, and restores up to 10 s apart.
After 3 s only the one that had moved was dark. No messages were lost in them.
