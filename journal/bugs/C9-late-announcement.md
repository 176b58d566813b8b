# C9: a late RARP, an early DISCOVER or an old copy gave a wrong translation (partly open)

**How it showed.** A resumed guest whose RARP came after 450 ms, or after its DISCOVER, passed for newly booted. And an evacuated
VM's old copy shared public TCP ports with the new one.

**Cause.** A boot was believed first, and wiped out what the host knew. Gateways refused only the datagrams and SYNs of a replaced
binding.

**Fix.** A boot is the last resort. It counts a second after the first frame, which outlasts QEMU's five announcements, and only
once the walk waits for no host that answers. The host keeps its own earlier tables even then. Gateways carry nothing of a binding
that one on another host has replaced.

That second first broke the scenario `reboot_in_outage`: without a relay, NAT came after 2.4 s and not 2. The agent now notes when
each guest first speaks while it waits for a relay, and counts from then.

A guest that has just booted sends no TCP segment before a SYN, other than a reset. So such a segment in that second now counts like a RARP.

**No fix is possible** for what is left. The host and the gateways have rebooted, the store is down, and a new device carries a datagram, and neither a RARP nor such a segment.

1. The power was cut, and the guest has booted. It has no connections, and promise 5 demands a translation.
2. The guest was saved and resumed, and all five RARPs were lost. Its socket has a translation that no node remembers, so promise 3 forbids a new one.

Demanding a DHCP DISCOVER would not tell them apart: a guest in 1 may have a static address, and one in 2 may restart its client. Nor would demanding an ARP request: one in 1 may have a static entry, and that of one in 2 may have expired. Only the hypervisor knows, and the RARP is its word.

**Test.** `a_resumed_guest_keeps_its_translation_without_a_timely_rarp`, `the_last_of_qemus_announcements_is_enough`, `a_segment_of_an_open_connection_is_as_good_as_an_announcement` and
`an_evacuation_from_*` failed before. `a_resumed_guest_that_nobody_announces_or_remembers_keeps_its_translation` is expected to
fail.

**Cost.** Where only a boot can vouch for a guest, its first packets through NAT are held until a second after its first frame.
That was 450 ms, or nothing after a DISCOVER.
