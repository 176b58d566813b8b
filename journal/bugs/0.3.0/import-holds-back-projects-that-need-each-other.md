# The import holds back projects that need each other (open)

- **Found by:** `import::histories`, with `MESHGATE_SEED` from 2 to 13. Six of those twelve fail. In each the import exits with 1, and leaves the projects that it names as they were.
- **Seeds 4, 6 and 13:** two projects each use something of the other's in their own tenants, such as a group, an address group or an external network. Each is told to import the other too.
  By reading, `Plan::begin` writes each project's own tenant in one stage, so a cycle has no order. A lender's new groups could come in the earlier stage, as its QoS policies do, and neither should then count as a need.
- **Seeds 8 and 9:** a share was ended in Neutron, and an admin then gave the former guest a port on that network. The next import is refused the policy's deletion, as in use.
- **Seed 7** is a true loss, which the test does not expect: a network's MTU was changed so that a subport's is above its trunk's.
- **Way round:** not tried. Take one of the two uses away in Neutron for one run. For the share, `--undo` both projects first.
