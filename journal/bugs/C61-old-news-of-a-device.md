# C61: a stall during the search for its device cost a new guest its UDP through NAT

**How it showed.** In the scenario `back_over_a_stalled_link` with seed 92, a guest booted while its old host and a gateway were silent. Its UDP through NAT
was dropped as `unconfirmed`. With the agent stopped for 200 ms as each device was made, that happened to 6 of 40 guests.

**Cause.** The kernel's events during a search are replayed for the devices that it finds. Among them was "no carrier" from the device's making, which the
agent took for a hypervisor's closing it. The guest had spoken by then, so the device counted as used, and nothing could prove the boot.

**Fix.** The agent still stops reading and asks the kernel. But the run goes on if the device has its carrier, has dropped no frame, and has counted no loss of
carrier since before the agent opened it. The count is read before the opening, so that no frame in the file is of an earlier run. A TAP that is down keeps
its count, and a RARP that it loses shows as a dropped frame. In every other case the device is plugged anew, as before.

**Test.** `the_news_of_its_making_does_not_make_a_device_a_used_one` failed before. `a_device_that_loses_its_carrier_during_a_search_is_a_used_one` and
`a_device_that_is_down_for_a_rarp_during_a_search_is_a_used_one` guard the other side.

**Tried against it,** on real TAPs and on veths in both `--taps` modes: each pair of nine acts, one before the opening and one after it. They were nothing, a RARP,
reopening with and without one, reopening or a RARP while down, down and up, renaming and back, and making the device again. Also 400 devices in one search, and a second start on those.
No device stayed unread, no reopening after the agent's opening was missed, and no RARP that reached a device. Two cases count as unused, as they do outside a search (C9):
a device that is reopened without a RARP before any agent has opened it, and a veth whose guest sent its only RARP while the link was down, before then.

**Cost.** One more netlink request for each device that a search finds, off the packet thread. The first search after a start waits for those.
