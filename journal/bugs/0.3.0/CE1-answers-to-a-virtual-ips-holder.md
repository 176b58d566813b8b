# CE1: answers to a virtual IP's holder followed its floating IP

**Found by** an outside test of [K12's fix](K12-answers-follow-a-floating-ip.md).

**How it showed.** A floating IP went from a virtual IP's port to another VM, which then got all of a server's answers to the holder. It took no fault.

**Cause.** Gateways looked for the flows of the port that had lost the address. They were on record under the holder's.

**Fix.** The record knows which ports have used each floating IP. The flows of all but its present receiver are orphans, each in its caller's name.

**A first try** gave them all the name of the port that had lost the address. A gateway that met an old move in its config log then took the present VM's flows for that port's, and 10 of the simulator's fixed seeds lost a connection.

**Tests.** `the_next_vm_of_a_virtual_ips_floating_ip_gets_no_answer_to_the_holder`, and the case CE1.

**The same test then found** that a load balancer which got the address was given those answers too: gateways balanced a packet before they looked for orphans. Now they look first. The test is the case CE1b.
