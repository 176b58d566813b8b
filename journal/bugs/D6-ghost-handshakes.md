# D6: handshakes that the VM never finished held its quota for two hours

**How it showed.** An ACK that was a damaged first fragment, or far outside the window, made a flow established. After 262,144 the
VM could open nothing.

**Cause.** Only the acknowledgement was checked, and a fragment's checksum cannot be.

**Fix.** Neither a fragment nor a segment outside the SYN-ACK's window ends a handshake. A guest can refuse an ACK for reasons
that no firewall sees, so at the VM's quota a new flow also replaces an inbound one in which the VM has sent nothing since its
SYN-ACK.

That was broken once more. Linux answers an ACK that it refuses for its timestamp or its window with an ACK of its own, which counted
as speaking. Now the VM must send data or a FIN, or acknowledge some.

**Test.** `a_vm_that_answers_a_refused_ack_with_its_own_has_not_finished_the_handshake`,
`handshakes_that_the_vm_never_finished_do_not_shut_it_out_for_hours`, `a_fragment_does_not_end_a_handshake`,
`at_its_quota_a_vm_loses_only_connections_that_it_has_never_spoken_in`.

**Cost.** At the quota, a real connection in which neither end has sent data can be replaced. So can an inbound one from before
the upgrade, until data next passes in it. Each inbound connection changes state twice more.

**Broken a third time.** With a Linux guest and a table of 1 MiB, 9,558 such flows shut it out again. A FIN with an old number, or refused data and a repeated SYN-ACK,
made the guest's next ACK look like one of data. Such a FIN now changes nothing, and a SYN-ACK undoes the data. The flows of one VM also used up
the share of its neighbours, which had none of their own to replace. In a full table the tenant's VM with the most now loses them.
Tests: `segments_that_the_vm_refuses_do_not_make_its_acknowledgement_a_proof`, `handshakes_that_other_vms_never_finished_do_not_shut_a_vm_out`.

At first they made room for other tenants too. A tenant that filled the table then ended 90 of another's 500 real, silent connections. Each tenant has its own share anyway, so that was taken out.
Test: `a_tenant_that_fills_the_table_ends_no_connection_of_another`.
