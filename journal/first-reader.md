# A newcomer reads the migration module, and adds a resource

The code had been reshaped so that others could take it over. To test that, an engineer who had seen
none of it did two things.

## Explaining a migration

They read only the glossary and `datapath/migration`, wrote down 18 statements, and then checked them
against the documents, the tests and the callers. **15 were right,** one of them a guess.

| the first explanation | the truth |
|---|---|
| A new host whose old host is silent allocates from the spare range. | It assumes that the silent host has used the spare too. It needs the gateways' proof that it has not, or a new spare. |
| Such a host carries on at once with everything else. | It translates no unknown datagram until it has asked the gateways. |
| A pull freezes the old host, and `Done` releases its flows. | Its config freezes it as well, and it keeps the flows until the store has recorded the move. |

The module's page covered only the ordinary move, so rollbacks, restarts and reboots had to be pieced
together from the code. That code turns on the fields of `Ownership`, which is in another module. The
diagram said that a silent old host costs 500 ms, which is false before the activation. "Active" meant
three things, and a pre-copy was "never installed" although it fills the table. The page and the
glossary now cover all of these. Nobody new has read the revised page yet.

The two walks in ARCHITECTURE.md named 66 files and folders, and now name 121. They had left out most
of the agent's I/O, the flow's update and the API server's side of the watch, and referred back to
earlier steps three times.

## Adding a resource

The trial was a deny list for a network, from the API to the ACL, with a raised format. It was not kept.
After the two variants were added, the compiler named six places. It missed these:

| place | what happened | now |
|---|---|---|
| `Resource::from_record` | It compiled, and the first record written could not be read back (`Damaged`). The lint against wildcards does not see into a tuple. | One list makes both directions. |
| a host's `Tenant::remove` | It compiled, and a deleted list went on denying. | It names every field. |
| the table of quotas | The kind had no limit. | A match on `Kind`, beside the list of kinds. |
| deleting the parent network | The list would be left behind. | Unchanged. A match in every parent would add files for every kind, and deleting by default is wrong for some. |
| `must_understand` and the format | An old agent would ignore the list. | Unchanged: only the author knows whether that does harm. |

It needed 13 files, and with the quota moved it takes **12**: 11 by hand and the generated
`docs/schema.proto`. Tests and the page in `docs/` come on top. [CONTRIBUTING.md](../CONTRIBUTING.md)
lists them, and marks the steps that nothing checks.

## An operator's pages

A model that had read no product source followed the tutorial, and the pages for install, restore and upgrade, the last three under systemd.
One path failed. A cloud that was installed by hand, and given an issuer later, could not replace a control machine: the issuer could not read `users.toml`.
Emptying the store and changing to packages had no commands, and the link for new units led to a command that overwrites `meshgate.env`.
`tests/packages/run` now takes those commands from the pages.
