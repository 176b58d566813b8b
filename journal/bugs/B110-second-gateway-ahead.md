# B110: of two gateways that were further on, only the first was asked

**How it showed.** In an attack on [B72](B72-roads-to-a-missed-move.md), with three gateways. One had missed only the last second before a restore. Both others were further on, and only
the one whose report came second had seen a floating IP move. The first gateway sent the later VM's replies to the earlier one, for the whole rest.

**Cause.** A question is opened once. It was opened for the gateways that were known to be ahead at that moment.

**Fix.** Once any gateway is found ahead, all are asked. It still waits only for those that were ahead.

**Test.** `a_gateway_that_has_missed_the_last_second_asks_all_that_were_further_on` failed before.

**Cost.** Those questions are also repeated to a dead gateway, until the rest ends. No format changes.

**Attacked.** In unit tests with three gateways, of which the last to get the restore, up to 10 s late, had alone seen the move. That held.
An address or ports that the gateway had seen free did not wait: see [B200](B200-free-a-second-ago.md).
