# A21. A guest's tags keep the owner from deleting a SLAAC subnet (open)

- **Found by:** review.
- **How it shows:** a guest has 1,500 ports with 50 long tags each. The owner's DELETE of the SLAAC subnet gets 413, and so does an admin's. So does turning `pvlan` off, and by reading the subnet's creation.
- **Cause:** `leave_automatic` and `join_automatic` rewrite each port's whole record in one change, which may have 16 MiB.
- **Why it is open:** several writes would break "a request is all or nothing". The clean fixes change what is stored: derive automatic addresses from the subnet, or keep tags in a record of their own. Neither was attempted.
- **Also weighed, and not attempted:** tags in a record of their own leave DHCP options and pairs, which can fill a change too. A limit on a guest's bytes would refuse ports that Neutron takes, and mend no store.
- **A failed attempt** is 208a796b. Beyond 14 MiB of ports, the first change made every check and marked the subnet. Mending then took 4 MiB of ports at a time, and the reply waited for that. The case held.
  An outside test then found [a reply before the end](DF2-subnet-outlived-its-deletion.md), [a deletion that stuck for good](DF5-deletion-stuck-half-done.md), and [a 413 that was left](DF6-413-just-below-the-steps.md). The first two are worse than a refusal, so it was taken back.
  Its wrong guess was that ports are all that such a change rewrites, so that no step could be refused.
- **Way round:** an admin removes the guest's tags or ports first.
- **Test:** the case `A21` in `tests/cases/api`.
