# A forged SYN hid a connection of a late table

**Found by** the simulator's seed 10000000043143, at 5459c9c4.

**How it showed.** A guest moved twice beside a slow host, and an open connection through NAT ended once its table had come.

**Cause.** A gateway had missed the handshake's end, so the host had [recalled that SYN](K13-repeated-syn.md). Such a flow gives way to a late table's only while it is untouched, and a stranger's SYN had marked it.

**Fix.** Only the VM's own segment ends that.

**Test.** `a_late_table_brings_a_connection_of_which_a_gateway_has_seen_only_the_syn`.
