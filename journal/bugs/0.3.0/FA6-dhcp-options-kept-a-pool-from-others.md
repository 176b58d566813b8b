# FA6. A guest project's DHCP options kept a pool from all others

- **Found by** an outside test of the fix for [EB12](EB12-name-servers-address-was-drawn.md).
- **Seen:** two ports named the other addresses of a shared /27, and the owner's next port got 409.
- **Cause:** a regression of 820a175b, which kept back 16 addresses for each port of any project.
- **Fix:** only the owner's ports count.
- **Test:** the case FA6.

## A guest project's name server (open)

That commit is the failed attempt: without it, an address that only a guest project's option names is drawn for another project.
A fix would have to know that this project once had the address, and the store keeps no such record.
`no_project_is_given_an_address_that_a_guests_dhcp_option_names` is expected to fail.
