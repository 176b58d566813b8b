# The import holds back projects that need each other

- **Found by:** `import::histories`, with `MESHGATE_SEED` from 2 to 13. Six of those twelve fail. In each the import exits with 1, and leaves the projects that it names as they were.
- **Seeds 4, 6 and 13:** two projects each use something of the other's in their own tenants, such as a group, an address group or an external network. Each is told to import the other too.
  By reading, `Plan::begin` writes each project's own tenant in one stage, so a cycle has no order. A lender's new groups could come in the earlier stage, as its QoS policies do, and neither should then count as a need.
- **Seeds 8 and 9:** a share was ended in Neutron, and an admin then gave the former guest a port on that network. The next import is refused the policy's deletion, as in use.
- **Seed 7** is a true loss, which the test does not expect: a network's MTU was changed so that a subport's is above its trunk's.
- **Fix:** a resource names only kinds that come before its own. So projects in a cycle take turns, each up to the kind that the other needs (`Plan::advance`). Moving groups to an earlier stage would have left out networks and pools.
  An import ends a share whoever uses it, and takes a subport whatever its MTU: requests can reach both states too.
- **Behind those:** in seed 6, a guest's steps in a project's tenant came before that project was closed, and so looked like edits. In seed 59, a lent group turned stateless before another project's ports had left it. `plan::Ties` orders both.
- **Test:** `import::histories` plays those seven seeds and the first.
  It had excused every rule of any default group, and so would have missed one that Neutron had deleted. It now excuses only an untouched group of Meshgate's own. Seeds 1 to 13 and 59 pass that.
- **Cost:** a project in a cycle is saved in several transactions.
