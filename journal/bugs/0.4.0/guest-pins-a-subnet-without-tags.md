# A guest needs no tags to pin a SLAAC subnet (open)

- **Found by** a check of whether tags in a record of their own would fix [A21](../0.3.0/A21-guests-tags-pin-a-subnet.md). They would not.
- **Seen:** a guest had 7,000 ports, which the default quotas allow. Each had a long name, a long description and two DHCP options. The owner's DELETE of the subnet got 413.
- **Cause:** as there, one change rewrites every port. Hosts need a port's DHCP options, so those stay in its record, whatever else moves out.
- **Way round:** the network's owner may delete a guest's ports.
- **Test:** the case A21b is expected to fail.

## The designs that were weighed

None was built.

| design | why not |
|---|---|
| Keep tags in a record of their own. | It passes A21 and not this case, and adds a stored format for good. |
| Delete in steps again, this time by each step's measured size. | By reading, one port's loss of an address rewrites every member that names it, so even a step of one port can be too large. That is [the deletion that stuck](../0.3.0/DF5-deletion-stuck-half-done.md). |
| Raise the limit on a change. | It would have to be that on a tenant, 160 MiB, in one entry of etcd's log. |
| Derive automatic addresses from the subnet, and store none. | This alone makes the change small whatever the ports are. Hosts, releases and members must all follow it, in a new format, and turning `pvlan` off needs the same again. |
