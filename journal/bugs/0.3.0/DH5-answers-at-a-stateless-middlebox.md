# DH5: a stateless middlebox drops answers from a range that the tenant has too (open)

- **Found by:** an outside test of DD5's fix (f366d582), which caused it.
- **Shows as:** 0 of 20 answers to a VM's own IPv4 call, where the middlebox admits the server's range but not everybody.
- **Cause:** without flows, each answer counts as the outside's call, and is checked for posing.
- **Why that fix stays:** without it a forged source passes that middlebox's rules. No other was attempted.
- **Test:** the case DH5.
