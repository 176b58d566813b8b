# A project's DNS queries reached the next holder of its name server's address

- **Found by** a review of the release, with no fault. It was a known issue.
- **Seen:** a guest project's port named that project's own name server by a DHCP option. The server was deleted, another project's next port got its address, and that port received 30 of 30 queries.
- **Cause:** only the options of the network's owner kept an address back. When those of every project did, [two ports kept a whole pool from all others](../0.3.0/FA6-dhcp-options-kept-a-pool-from-others.md).
- **Fix:** every project's options count. A guest project's port notes who had each address when its option named it. An address that somebody had is drawn for no third project while the option lasts. One that nobody had is drawn last, so naming a pool keeps nobody from it.
- **Relatives, fixed with it:** only the first 16 addresses of a port counted. An address within a URL or a path, as in `wpad` and `bootfile-url`, did not count. On an external network, any member could take such an address by asking for it as a floating IP.
- **Tests:** `no_project_is_given_an_address_that_a_guests_dhcp_option_names`, and the three after it.

## The designs that were weighed

| design | why not |
|---|---|
| Keep the address's release while a port of its project names it. | A store of 0.4.0 has no release for a server that was deleted earlier, and an API server of 0.4.0 deletes the key. It also misses a guest that names the owner's server. |
| Draw every named address last, and store nothing. | A full pool would still give the queries away. |
| Let each project keep a few addresses. | Any number is too high for a /29, and too low for some project. |

The note lists the exceptions, and not the rule. So a port of 0.4.0, which has none, keeps all that it names, and the upgrade needs no rewrite.

## What it costs

- A port of 0.4.0 that names a whole pool keeps it from other projects until that option is removed.
- A project that names another's live address keeps it from third projects after its release. Its former holder can still draw it.
- A running guest uses its old lease until it renews that. So remove the option a lease's time before the server.
