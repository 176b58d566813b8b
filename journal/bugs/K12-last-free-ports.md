# K12: with the store down, a VM's UDP never found its last free ports

**How it showed.** The episode `ports_run_out`: a VM stayed at 504 of its 512 ports, or at 466, while flows went on trying.

**Cause.** A new flow tries 256 ports, from a random start that changed only when a port was taken. After one failure every try looked at the same ones.

**Fix.** The start also depends on the socket and the time. At first that was so only for UDP, and TCP never found a closed connection's port among busy ones. Its scattered tries now start in the same way.

**Test.** `sockets_that_try_again_find_the_last_free_ports` and `so_do_tcp_connections` failed before.

**Cost.** None.

**Attacked.** A repeated SYN found the one free port among 64 to 1,024, kept it, and ended no other connection: `a_repeated_syn_finds_the_only_free_port_*`.
