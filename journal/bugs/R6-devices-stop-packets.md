# R6, D4: devices stopped the packet thread for all tenants

**How it showed.** With eight devices set down, a bystander lost 60 to 100% of its packets. Deleting 200 ports silenced
it for 3 s. A killed agent with 200 devices took 5 s to end.

**Cause.** Closing a packet socket waits about 25 ms for the kernel. A socket on a device that is down fails at once, so
it was opened and closed without end. The search for devices, which waits for the kernel's lock on all of them, ran on
the packet thread too.

**Fix.** A device that is down is not attached. One thread searches and asks the kernel, and another closes, always as
the last owner (`agent/net/taps/finder.rs`). A device whose hypervisor has closed it is not read until its new identity
is known. Only the first search after a start is waited for, as nothing can be delivered before it. An io_uring holds a
second reference to each packet socket, so the kernel closes them after the process has gone (`sys/keeper.rs`).

**Test.** `a_device_that_is_down_is_left_alone_until_it_is_up`, `a_search_for_a_device_that_blocks_stops_no_packet` and
`an_agent_that_is_killed_leaves_its_packet_sockets_to_the_kernel`.

**Cost.** Two more threads. Where io_uring is switched off, the exit is as slow as before, and the agent logs that at
its start.
