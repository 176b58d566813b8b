# N61: a deleted floating IP's ports became another VM's NAT range at once

**How it showed.** Found by reading, and shown by the tests. A tenant deletes a floating IP, and its router gets that address: by name, or as a further one when the pool or the quota is short.
Ranges on it were granted at once. A late reply for the first VM could then match a connection that another had opened to the same server.

**Cause.** A tenant may have its own address back with no rest. A router that gives one up retires the ports that were taken, but a floating IP retired nothing.

**Fix.** Deleting a floating IP retires all its NAT ports, in one record for each address. A router that needs a further address passes over its tenant's resting ones that have no free port.
A new router takes one only if there is no other. A first fix let it, so that it needed two addresses, and a project at its limit could not make its floating IP again.
Routers' counts of unused ports ignore these records, since those cover no address without a range ([N50](N50-forwarded-port-after-a-restart.md)).

The other way is unchanged: a floating IP brings along the replies for whoever had its address, as the guide says.

**Test.** `a_floating_ips_ports_rest_before_they_are_a_nat_range` and `a_router_takes_no_further_address_whose_ports_all_rest` failed before.
`a_new_router_prefers_an_address_whose_ports_do_not_all_rest` failed with the first fix.

**Cost.** A router that gets such an address within 4 minutes takes a further one. If it cannot, its VMs have no NAT until then. That holds even if the floating IP was never used, which the store does not record.
Each deletion leaves a record for those minutes, and one more write removes it. No new format. An API server of 0.1.0 honours the record, but writes none.
