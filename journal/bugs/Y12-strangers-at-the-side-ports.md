# Y12: idle connections to a metrics or supervisor port used up a process's descriptors

**How it showed.** A stranger held as many connections to a store member's metrics port as it may have files. Its supervisor could then open no file and answer nobody.
The supervisor's own port did the same for 5 s at a time. Relays and API servers have the same metrics port. At an agent's, 32 connections closed those of its admin socket.

**Cause.** Nothing counted them, and the agent counted both kinds together.

**Fix.** Each such port keeps 128 connections that have shown no certificate. At that limit the address with the most loses its oldest. A request's head may have 32 KiB. An agent counts the two kinds apart.

**Test.** `a_strangers_idle_connections_to_a_supervisor_are_closed_and_nobody_elses`, `strangers_at_the_http_port_close_no_operators_connection`.

**Cost.** None.
