# Z5. The role's settings and `found`'s flags displaced each other

- **Found by:** an outside test of the Ansible role.
- **How it showed:** a later `API_FLAGS` dropped `--underlay-mtu`, so new networks got too large an MTU. On a first run it made `found` fail.
- **Cause:** both treated a line of flags as one value.
- **Fix:** `found` adds its flag to the line, and the role keeps it.
- **Test:** `a_flag_joins_the_others_of_its_setting_and_replaces_none`, and the cases Z5a and Z5b.
- **Cost:** none.
