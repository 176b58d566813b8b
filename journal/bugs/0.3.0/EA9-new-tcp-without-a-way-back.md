# EA9. New TCP connections needed no route back at a host without relays

- **Found by** an outside test of the core.
- **Seen:** a VM was behind a second router, and the outer one's route to its subnet was deleted. Its host heard no relay. 10 of 10 new connections by source NAT were still answered.
- **Cause and fix:** [EA5's](EA5-open-tcp-outlives-an-interface.md). The gateway let every segment pass, a SYN-ACK too.
- **Test:** the case EA9.
