# BD2. An import ended a share that was in use

- **Found by** an outside test of the fixes to the import.
- **Seen:** a project's port or router was made in Meshgate, and an import then brought the end of that share. The VM stayed on a network that its project could no longer see.
- **Cause:** a regression of 13aafa43. Neutron can have a user without a share, if an admin made it, so that commit excused every user during an import.
- **Fix:** a user is excused only if it was imported, and its project is as Neutron has it once this run has ended. Any other holds the owner's project back.
- **Wrong guess:** that "was imported" is enough. The guest may have been edited in Meshgate, be held back, or be left out by `--project`, and then keeps a port that Neutron has deleted.
  Only the command knows that, so each batch of a project with policies names those guests (`Batch::outdated`).
- **Test:** `a_share_ends_only_beside_users_that_neutron_has_too`, and the cases BD2a and BD2b.
