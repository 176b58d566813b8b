# Fixed addresses for source NAT

A router took a second address at its 51st VM, so worker 100 of a cluster of 150 left by an address that was on nobody's allow-list.

- *Treat an address in `external_fixed_ips` as fixed.* It needs no new attribute, but clients send back what they were shown, so routers would be fixed by accident.
- *Never take a second address.* Large tenants need them.
- **A count on the router** was built. The router takes that many at once, and neither takes nor releases any afterwards.

The count alone was not enough. By the usual grants one address holds 50 VMs, and 64 more with the least grant. So a fixed router's VMs begin with 128 ports and a spare of 64,
which makes 357. One VM's growth could also take all but the reserve, and leave room for 64 others. It may now hold only as many ports as it leaves free:
in the test one VM grows to half of the address, and 150 more still get ranges.
