# B431: a wait died out before the list had come

**How it showed.** In an attack on [B390](B390-waits-round-a-ring.md). Eight or more rebooted gateways in a row each reached only their neighbours. When the missing pages came at last,
the first ones led a released address to its former VM for 0.1 to 0.3 s (promise 2).

**Cause.** A gateway that had seen only the newest page of its neighbour's grown list did not yet say that it was reading that. It passed on only an echo of the old wait, with more hops. At the far end those were too many.

**Fix.** It names the neighbour as soon as that page shows that there is more to read.

**Test.** `a_wait_reaches_the_end_of_a_long_row_and_lasts_until_the_list_does`. Its rows leaked before, as did all from 8 to 14. Now none from 4 to 14 does, also if half of the questions are lost.

**Cost.** Such a wait can begin one round trip sooner. No format changes.

**Attacked.** Nothing was found in 400 new seeds of faults between pages, 124 of slow rows, rings and meshes, and 380 of rows, trees and rings of 4 to 14 with a tail whose pages were held back for up to 10 s.
Those lost up to 80% of the questions, and doubled and reordered packets. Without the fix they leaked. Most gateways of a long row fence themselves after 5 s, so these shapes say little about staying out.
With 14 or more, a released address was served for good, but only because the test kit's 16 sessions cut the row. With 64, those seeds and rows of 14, 15 and 18 were clean. An agent has 16,384.
