# D14 (P4): a DNS socket lost its public port to another socket

**How it showed.** With the store down and the VM short of ports, a resolver that had rested for 15 s came back under another
port, and its late answer reached another socket.

**Cause.** A new query could take the port of an exchange that had been quiet for 5 s.

**Fix.** No flow of datagrams gives up its port. Queries that find the active ranges full use the spare, which only TCP needs
unused, so gateways now mark it used only for TCP. A router's first ten VMs get a spare of 2,560 ports.

A marker for the old tuple would still give the late answer to the new socket. Large spares for all would take five times the
public addresses, and break projects that fit their quota today. A TCP connection that both ends have closed still yields its port
after 250 ms.

**Test.** `no_flow_of_datagrams_gives_up_its_port_before_it_has_expired`,
`a_dns_socket_keeps_its_port_for_its_idle_time_although_the_vm_is_short_of_ports`,
`queries_on_the_spare_outlast_lost_state_and_leave_it_to_tcp`. The benchmark's oracle no longer excuses a DNS reply after 5 s.

**Cost.** In an outage, a VM with the small spare can send one resolver 17 queries a second, not 70, unless it had grown
before, and 7 after a loss of state. The large spare allows about 68 once an outage has lasted three minutes.
These count the sockets that come again, which hold a port for longer. That includes all that 0.1.0 bound. A router's own address holds 50 VMs in full, not 88, and a router that can get no
other serves 114, not 152. So the first address beyond the quota comes at 48 VMs.
