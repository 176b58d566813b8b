# Z21: `status` did not name a VM that got no NAT range

**How it showed.** A project had used up its share of the public pool. Its next VM had no way out, and `status` said nothing of it.

**Cause.** It asked only whether the whole pool was empty.

**Fix.** It names the ports of running VMs that have neither a range nor a floating IP on a router of their subnets that translates. Their hosts keep asking, so that ends when there is room.

**Test.** `a_running_vm_whose_project_has_no_nat_range_left_is_found`.

**Cost.** One more pass over the ports for each `status`, which now exits with 1 while any one project has such a VM.
