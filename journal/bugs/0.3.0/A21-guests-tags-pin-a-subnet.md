# A21. A guest's tags keep the owner from deleting a SLAAC subnet (open)

- **Found by:** review.
- **How it shows:** a guest has 1,500 ports with 50 long tags each. The owner's DELETE of the SLAAC subnet gets 413, and so does an admin's. By reading, so do its creation and a change of `pvlan`.
- **Cause:** `leave_automatic` and `join_automatic` rewrite each port's whole record in one change, which may have 16 MiB.
- **Why it is open:** several writes would break "a request is all or nothing". The clean fixes change what is stored: derive automatic addresses from the subnet, or keep tags in a record of their own. Neither was attempted.
- **Also weighed, and not attempted:** tags in a record of their own leave DHCP options and pairs, which can fill a change too. A limit on a guest's bytes would refuse ports that Neutron takes, and mend no store.
  The likeliest fix marks the subnet as deleted in one write, refuses new uses, and has upkeep take the addresses from the ports before the reply.
- **Way round:** an admin removes the guest's tags or ports first.
- **Test:** the case `A21` in `tests/cases/api`.
