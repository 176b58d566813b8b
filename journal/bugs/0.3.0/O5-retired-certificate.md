# O5. After a fresh start a retired machine's certificate was good again

- **Found by:** an outside test of the operator's tools.
- **How it showed:** a new machine took the name, and a relay then served the retired one.
- **Cause:** a name that the store did not know began at 0 retirements, which admits every certificate.
- **Fix:** one function, `hosts::turn_of`, numbers certificates and tokens. A name that is not enrolled starts at its epoch's first count. Only a fleet file keeps a name's certificates.
- **Test:** `a_name_that_is_enrolled_in_a_later_epoch_revokes_the_certificates_that_the_store_has_forgotten`.
- **Cost:** an agent that a restore has left out needs the new credentials that `enrol` writes. A join token does not outlast its epoch.
