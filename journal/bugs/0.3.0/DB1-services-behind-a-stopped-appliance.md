# DB1: metadata and DNS waited for a stopped appliance

- **Found by:** an outside test of the guests' services.
- **Showed as:** a guest that booted had neither for 11 to 14 s, after a VM that had announced the subnet's gateway was stopped.
- **Cause:** its lease routed both by the gateway's address, for which a host does not answer while it knows of a guest that has it.
- **Fix and test:** [DB2's](DB2-services-behind-a-changed-next-hop.md), and the case DB1.
