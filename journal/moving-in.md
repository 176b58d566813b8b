# Moving in from Neutron

## The problem

Nova, Heat and Terraform remember Neutron's ids, and a VM's device is named by its port's. Meshgate's ids are a scramble of tenant and number, so that a request
finds its tenant, and an agent its device, without a table. An admin could not give an `id`. So a cloud could move in only by making every VM again.

Only the chosen options below were built. The others lost by argument.

## Keeping ids

| option | against |
|---|---|
| Derive the tenant and number from Neutron's id | Its 122 bits are random, so each resource would land in another tenant. |
| Translate ids in the text of requests and replies | Every reply is parsed again, and a description that quotes an id changes when that resource goes. |
| **A resource may have a second id, which the API servers index** | Every place that shows or reads an id must ask. Clippy now refuses the other way in the `neutron` crate. |

Only a port's own hosts are sent the kept id, for its device's name. Agents go on speaking of the scrambled one, and the API server translates their answers.

Two places needed the id of a resource that is gone. The event that tells Nova of a deleted port now saves it. And a repeated DELETE must find the reply that
was saved under its idempotency key, in a tenant that the id no longer leads to, so the server looks through the imported tenants for that key.

## The dry run

A list of what Meshgate supports, kept in the importer, would be wrong with the next feature. So the API server runs the real writes on a private copy of its view,
whose maps are persistent, and compares what it would show with what Neutron shows. An attribute of an unknown extension is then a loss without anyone having heard of it.

One refusal would hide others: a network with too large an MTU takes all its ports along. So a refused resource is tried again without each attribute that
it can spare, and the attribute whose absence changes the error is blamed. Rules have no such attribute, because a rule without a condition admits more.

## Nothing half done

A transaction holds 16 MiB, so a project of 40,000 ports cannot be one. And a port on a shared network is stored with that network, so two projects can each need the other.
An ordinary project is one transaction. Any other is closed to its members by the first, and opened by the last. Each step can be repeated, so the next run finishes it.

A repeated import must not bring back a rule that its tenant has deleted in Meshgate. The last step saves a fingerprint of the imported resources' ids and revisions,
and a project whose fingerprint has changed is left alone. A flag that ordinary writes clear would have put the import into every write's path.

## While Neutron still runs

An import binds ports to hosts whose VMs are still on Neutron's network. Two things would have broken those.

- **The agent would take each device at once,** and its filter would cut the VM off from the bridge. It now leaves an imported port's device alone while that is in a bridge.
  That also makes the switch-over one command for each device.
- **A router with over 50 VMs would take further public addresses,** perhaps one that a project yet to be imported has. So the import grants no NAT ranges. We first
  thought that enough, but a host asks for a range as soon as it has a port without one. For an imported port it now waits until it has the guest.

## What was made here

An outsider's `--undo` deleted a rule that had been made in Meshgate. Reading on, we found five more of the kind: a network takes its subnets and policies along, a group the
rules that name it, and a port its logs and its floating IP's association. A check in each would miss the next feature's, so one check reads the write's undo log.
It refuses if a resource without a kept id is gone, or has lost an index key that names another. `--overwrite` does not lift that, because operators add it to get past any edit.

## Addresses that change projects

We had noted that such an address holds its new project back for the 20 minutes of its quarantine. It was worse: two projects that had swapped addresses held each other back
for ever, since a project that is held back releases nothing. A project that gives up such an address now does all its deletions first.

| the quarantine | |
|---|---|
| wait it out | It adds 20 minutes to the last import, while the APIs are closed. |
| skip it for every import | A project that already runs here would have its replies sent to the next. |
| **skip it if the former project is imported and has no active port** | Chosen. Such a project has no connections here. Every gateway must still confirm the release. |

## Load balancers

Neutron knows only a VIP's port, so the importer reads Octavia too. A real Octavia differed from its reference in ways that the comparison would have called losses:
times with microseconds, and a `port_id` in each additional VIP. Its list of quotas pages by an id that quotas lack, so the importer asks for each project's.

## Timing

`tests/neutron/time_import.py` fills a real Neutron 29 (one worker, SQLite) with 3,000 projects, each with a router, a public address and 30 VMs on 4,000 hosts.
Those hosts were enrolled and had no agents. It is one run, of the dev build with a store of one member, on a machine at a load of over 100.
The whole took 771 s, and the parts are read off the progress bar.

| part | about |
|---|---|
| Neutron lists 96,000 ports and 3,000 routers | 4 minutes |
| Neutron lists 12,000 rules, at 40 s a page | 8 minutes |
| the rehearsal | 13 s |
| 3,002 transactions, one after another | 32 s |

We had expected the ports to be Neutron's slow list. We did not find out why the rules are slower. A single project of 40,000 ports was not timed.
