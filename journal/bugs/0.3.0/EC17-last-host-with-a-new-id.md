# EC17. A restore forgets a last host that had joined after the backup

- **Found by** an outside test of the operator's tools.
- **Seen:** as in [BE6](BE6-restore-erases-the-last-host.md), the guest's next move ended its TCP connections through NAT, although the API servers had outlived the store.
- **Cause, by reading:** the fleet file enrols that host under a new id, and the servers remember its old one.
- **Open, and not attempted.**
- **Test:** the case EC17, an expected failure.
