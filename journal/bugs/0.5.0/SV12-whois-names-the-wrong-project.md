# SV12. `whois` named the wrong project, or left out the right one

- **Found by** an outside test of services, and one of the operator's tools.
- **Seen:** a service's port that had borrowed a virtual IP was put into the lender's project. And with a gap in both servers' logs, the command named two former holders, and not the one that the second server gave.
- **Cause:** the borrower's row was a copy of the lender's. The command took one answer, and merged only certain ones.
- **Fix:** the row has the port's own project. Without a certain answer, the command names every server's holders. Rows that 0.5.0 has ended keep their project, since the port may be gone.
- **Test:** the case SV12, and `every_possible_holder_is_named_unless_the_certain_servers_agree`.
