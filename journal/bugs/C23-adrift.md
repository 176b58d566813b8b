# C23: a frame from before a restore opened a flow on a host that its guest had left

**How it showed.** The simulator's seeds 4000003024738, 4000003028038 and 5000004000694 were `mistranslated`: a UDP flow left from a second public port.

**Cause.** The same in all three. The guest had moved from A to B, and A still held one of its frames. A restore bound the port to A again, which translated that frame.
The guest ran on at B, and was bound there again. Its stay then went on without a walk, because "one copy of a guest runs at a time, so no other stay has
had it". But A's stay had needed only a frame, and no guest. The model assumes that no frame outlasts a restore, and the datapath did not ensure that.

**Fix.** It does now. A host drops its VMs' held frames when it hears of a restore, and refuses a frame that was passed on before one. What waits in a device is dropped
after 100 ms anyway. Having B ask the gateways again would also have mended UDP, but would cost it 191 s whenever a gateway is down.

**Test.** `a_frame_that_is_held_at_a_restore_opens_no_flow_on_the_backups_host` and `nor_does_one_that_was_passed_on_before_it` failed before. The three seeds pass.

**Cost.** At a restore, the frames that are being held are dropped. That is at most 1.4 s of those that could not be sent at once.
