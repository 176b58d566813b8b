# Y14: `status` said that all was well while VMs had no way out

**How it showed.** The underlay dropped a host's tunnels, or those of every gateway, or the last gateway was retired. No packet passed, and `status` exited with 0.

**Cause.** It knew only what relays see of agents, and what gateways say of themselves.

**Fix.** A host whose probes of gateways have gone unanswered for 3 s says so among its warnings, until one is answered or it has sent none for 3 s. An idle host sends no probes, and says nothing.
So with the last gateway retired, all was still well unless a VM sent every few seconds. `status` now fails whenever no gateway is enrolled and a bound port has a public address or a NAT range.

**Too strict.** That also failed a cloud that has never had a gateway, which 0.1.0 called well, and so the reproductions of N4 and N6 could not start.
Until any agent has been retired, `status` now only says that there is no way in or out, as it does for a new port without a device.

**Test.** `status_names_a_host_that_reaches_no_gateway`, `gateways_count_as_out_of_reach_only_while_a_host_sends_in_vain`,
`status_says_that_the_last_gateway_was_retired_although_no_vm_sends`, `status_says_that_the_first_gateway_is_missing_and_does_not_fail`.

**Cost.** One optional field in an agent's warnings, and one in the status. `status` can go on failing for 5 s after such a fault.
