# EC15. A project that a restore erased was billed as nobody

- **Found by** an outside test of the operator's tools.
- **Seen:** while the billing server was down, a new project ran VMs, and a restore erased it. That server billed those bytes to an empty project. The other had them right.
- **Cause:** a host's meter names its payer by the tenant's id, which is a hash of the project's. The restored store lacks that tenant, and this server never saw it.
- **Open, and not attempted.** A fix needs hosts that keep a project's id with each meter, or ledgers that ask each other.
- **Test:** the case EC15, which is expected to fail.
