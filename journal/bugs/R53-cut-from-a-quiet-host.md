# R53: a busy gateway did not find its cut from a quiet host

**How it showed.** In a test with 4,000 hosts and 1,000 single exchanges a second. A host that got a packet every 3 s lost them all for 95 s, until the patrol came to it.

**Cause.** Since [R23](R23-host-cpu.md) a gateway probes only 80 such hosts a second. It forgot the others after 2 s, so their next packet was a single exchange again.

**Fix.** A host that awaits its probe is remembered, so its next packet causes one.

**Test.** `a_busy_gateway_finds_a_cut_by_the_second_packet_however_late_that_is`.

**Cost.** More probes: up to one for every second exchange. That was not measured alone. At 4,000 hosts [all the fixes together](../figures-0.2.0.md#what-the-fixes-cost) take 7% more CPU per connection than release 0.1.0.
