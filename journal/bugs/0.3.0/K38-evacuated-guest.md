# K38: an evacuated guest was silent for 2 minutes (open, no cause found)

**Found by** `make openstack` at 68a820b1, [once](../../nova.md#an-evacuated-guest-that-did-not-answer), at a load of about 300. The check calls the guest's floating IP by TCP, and has it ping the outside within 2 s.

**What the code was read for.** Nova boots an evacuated guest, stops it, and the check starts it again, all while the old host is dead.

| suspect | why it is not the cause |
|---|---|
| The port waits for the dead host. | It serves after 500 ms, or at once for a boot. Only a prepared binding waits longer, and the check had seen the new one active. |
| The second boot takes the first one's table, or has no name. | A boot begins a whole table, whatever was there. A run without a name drops the ping as `unconfirmed`, and none was counted. |
| A ping meets the first boot's flow. | A floating IP gives it the same translation. |
| Gateways send to the dead host. | `ACTIVE` needs their confirmation of the binding, and the new host also tells them each second. |
| A lost DHCP packet. | The guest asks again each second. |

The same steps were played on real agents three times, with pauses of 0, 0.3 and 2 s between them. The guest had NAT after 0.2 s each time.

**What is left.** Both fit the load, and neither can be told from what was kept. The guest runs without KVM, and at that load may not have booted within 2 minutes, or never got its ping's answer within 2 s.
Or its agents dropped packets as `overdue`, which is [the surge](K47-surge-breaks-connections.md). Only `unconfirmed` was read. There is no test, since nothing repeats it.
