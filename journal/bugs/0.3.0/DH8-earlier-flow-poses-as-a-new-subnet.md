# DH8: an earlier flow poses as a new subnet (open)

- **Found by:** an outside test of DD8's fix (8ee48380), which caused it.
- **Shows as:** 20 of 20 forged datagrams passed a VM's rule for a subnet that was made after their flow had opened at a middlebox without relays.
- **Cause:** a gateway doubts such a flow only after a revocation or a new listener, and a new subnet is neither.
- **Why that fix stays:** without it, any change at all stops such open flows, and 0.3.0 let in every forged flow there. Counting a new subnet too was not attempted.
- **Test:** the case DH8.
