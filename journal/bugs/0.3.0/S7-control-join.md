# S7. `join` gave a control machine no certificate

- **Found by:** a second outside test of the operator's tools.
- **How it showed:** with expired certificates or a new role, it said "has joined already".
- **Cause:** any one role's folder counted as a finished join.
- **Fix:** it needs a valid certificate for each of the machine's roles.
- **Test:** `a_control_machine_that_lacks_a_roles_credentials_gets_them_with_a_replace_token`.
- **Cost:** none.
