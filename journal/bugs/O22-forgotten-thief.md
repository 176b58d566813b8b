# O22: a stolen host that a restore had forgotten could not be shut out

**How it showed.** It was enrolled after the backup, and stolen. After a restore into a wiped store `meshgate retire` answered 404, and it went on delivering. The rotation that would have ended that waited for a dead host.

**Cause.** Agents refuse the ids that the keyring lists, and the store no longer knew this one. Enrolling the name again gave it another.

**Fix.** The 404 says to enrol the name and retire it, which revokes its certificate. While keys from before the restore are in use, a retirement also lists every id of an earlier epoch that is not enrolled.
Retiring an unknown name directly would save a step, but would report success for a typing mistake.

**Test.** `a_stolen_host_that_a_restore_forgot_is_shut_out_once_it_is_enrolled_again_and_retired`.

**Cost.** That retirement also cuts off the honest agents that the restore forgot, until they are enrolled again. A new optional field, which a 0.1.0 agent ignores until the rotation.
