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

## The manual of 0.5.0

A model that had seen no product source read README.md, ARCHITECTURE.md, CONTRIBUTING.md, the glossary and the code's paths. It wrote down 16 answers, and then compared them with the code.
It had seen this entry's older sections and the pages on the promises by then. It opened the packets' and the resource's files. For the write it only checked that each file named exists, so those six answers rest on the manual.

| question | its answer | by the code |
|---|---|---|
| A write | Any API server queues it by tenant, and decides a batch on its own copy. One transaction saves that if the tenant's version still stands. Relays send it to that tenant's hosts. An agent checks for a gap, logs it and applies it, and open flows are judged again. A port is `ACTIVE` once its host and its gateways have confirmed. | Nothing read contradicts it. |
| A packet between two VMs | The sender's host checks the source, routes the whole way and applies the egress rules, without changing anything. It stores the flow, and then sends. The receiver's host decrypts, refuses a second copy, applies the ingress rules and stores its own flow. | Right. |
| Who chooses the NAT port | The executor, since "a packet for the outside is translated in step 3". | **Wrong.** The pipeline chooses it, and the executor stores it and rewrites the packet. |
| What a gateway does | It "only checks" who owns the public port, and keeps nothing. | **Wrong.** It also checks the destination, refuses a host that the VM has left, and records datagrams' translations. |
| Which gateway | One for each flow, by a hash. That was a guess. | **Wrong.** A host uses one at a time for all its flows. |
| The way back | The gateway finds the VM by its range, and the host translates. | Right, but pieced together from two sentences. |
| A new resource | The 13 files of the table, with a new format unless the newest is unreleased, and with the lines that the table prints. | The places exist. **Row 4 would not have compiled,** since it lacked the row's number and semicolon. No resource was added, so the other rows were not tried. |

So 12 answers stood. Three of the four mistakes were about the outside, whose way was one cell of a table. It now has five steps of its own in the code's paths.

The glossary was the other obstacle:

- It lacked the words in which the architecture tells a packet's way: *datapath*, *pipeline*, *stage*, *verdict*, *executor*, *worker*, *turn* and *burst*. It also lacked *guest*, *control plane*, *placement*, *object*, *revocation*, *director* and *mutant*.
- It gave one meaning of words that the pages use in two or more: *supervisor*, *proxy*, *batch*, *share* and *lane*. It gave none of *claim*, which has four, nor of *lease*, *stream* and *port*, which have two each.
- Its section on configuration began with *floor*, which needs *tenant* and *version*.

All are in it now. "Cut off" still means both a partition and a host below the floor, and *record* and *table* still have several meanings. Only renaming would mend those.
