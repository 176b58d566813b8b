# EB17. An SCTP rule's ports 1 to 65535 read back as null

- **Found by** an outside test of the clients, against api.md's "read back as written".
- **Cause:** the page's. Such a rule can have no ports, so the whole range is taken as none. Neutron shows null too.
- **Fix:** the page says that of TCP and UDP only. The program is unchanged, so there is no test.
