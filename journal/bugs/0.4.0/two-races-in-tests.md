# Two races in tests

Each failed one run of CI, beside the tests that only compute. Neither was the product's fault.

**`a_port_turns_active_and_nova_hears_when_its_host_has_it_and_its_device`** read the store's revision, had its made-up relay report just that one, and then waited for every write so far.
A trace showed that the revision rises once more by itself, about 0.7 s after the port is made. If that falls between the two steps, the host lags for ever. The failure did not recur in 200 runs on busy cores.
The test now waits for the revision that it has read.

**`small_packets_for_one_port_leave_in_one_datagram_and_reach_the_role_as_they_were`** expected three packets to be forwarded in one turn, and got one. A turn that takes over 500 µs queues the rest, and serves that queue for only 250 µs.
The test now takes turns until the queue is empty, and its packets cannot become overdue.
