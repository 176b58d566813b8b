# N9: a gateway's restart forgot most fences, and one fence never yielded

**How it showed.** By reading, and then in tests. With 90,000 VMs a restart kept few fences. And a host whose sequence had wrapped
stayed behind its own fence.

**Cause.** Saved fences shared 16,384 slots by a hash, and overwrote each other. The fence compared sequences without a limit.

**Fix.** Each fence gets a free slot of 131,072. A packet that seems further behind a query than any replay window allows is taken
for a wrap.

**Test.** `a_restart_keeps_the_fence_of_every_port_*` and `a_fence_yields_to_an_asker_whose_sequence_has_wrapped` failed before.

**Cost.** `fences.table` is eight times as large.
