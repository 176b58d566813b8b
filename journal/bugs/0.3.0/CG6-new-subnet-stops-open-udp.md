# CG6: a new subnet stops open UDP at a host without relays

- **Found by** an outside test of the late fixes.
- **Seen:** A VM with a pair outside its router's subnets got 0 of 20 answers, after that router had only gained a subnet.
- **Cause:** A regression of 514acbaa, which stays since it ends a leak. As read in the code, the gateway takes a port whose addresses have different ways for one behind a middlebox.
- **Open,** and not attempted. The case CG6 is expected to fail.
