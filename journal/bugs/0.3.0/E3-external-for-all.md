# E3. A second import opens an external network to every project

- **Found by:** an outside test of the import and the connectors.
- **How it showed:** It had a policy for `*` that Neutron lacked.
- **Cause:** Only a creation removed the policies that came unasked.
- **Fix:** An update does too.
- **Test:** `a_network_that_has_become_external_for_one_project_is_so_for_no_other`.
- **Cost:** None.
