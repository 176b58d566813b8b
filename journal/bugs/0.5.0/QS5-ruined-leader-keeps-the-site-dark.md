# QS5. One ruined database kept the site dark

- **Found by** an outside test of the store and of power cuts.
- **Seen:** the member with the longest log could not run its etcd. `give-up` was refused, and no `/healthz` said why.
- **Cause:** only a silent member could be given up.
- **Fix:** a member reports that its etcd keeps exiting. If its log holds the others up, they name it, and both forms of the word cover it.
- **Test:** `a_member_whose_database_is_ruined_is_given_up_although_its_log_is_the_longest`.
