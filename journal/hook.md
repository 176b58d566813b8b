# The hook: who says how a guest started

**The problem.** A NAT table must follow its guest's memory ([the rules](../docs/internals/nat-state.md)). Until 0.3.0 the agent guessed
where that memory came from: from RARPs, from a device's frame counts, and from a mark in its alias
([reappearing-guests](reappearing-guests.md)). A resumed guest whose RARPs were lost looked like a boot, and its live UDP got a second port.

## Who can say

Each was tried under Nova 34, libvirt 9.0 and QEMU 7.2, without KVM.

| source | gives | why not |
|---|---|---|
| QEMU's command line | `-incoming` was right at every first frame | It names no parent, and only root can see who holds a TAP. |
| libvirt's status XML | the state, in about 1 ms | It is root's alone, and Nova's first boot reads "unpaused". |
| libvirt's events | booted, migrated or restored | No parent, and nothing while nobody listens. |
| a daemon that listens, and names each run | all the facts | It sets the name 11 to 19 ms after a migration's first frame, and 50 ms after a resume's. |
| **libvirt's `qemu` hook** | all the facts, before the first frame | Chosen. It must be installed. |

A prototype of the hook was right in 52 boots, over 40 migrations and 6 restores. Its report came 4.7 s or more before a boot's first
frame, 201 ms or more before a migration's, and only 10 to 15 ms before a resume's. So the agent reads the folder before it reads a
device that has no run.

## What went wrong on the way

- **The first design tied a report to the device's index.** But Nova makes the TAP, and keeps it through a soft reboot, a rescue and a
  suspension. With the hook lost, the rebooted guest would have been served under the old name. A report now holds while its process lives.
- **The kernel's news of a lost carrier cannot end a run.** It may come a second late, and two changes may be merged into none. The agent holds a
  pidfd. Waiting on that is not enough either, since an agent can be paused between its poll and its read. So it asks the pidfd after
  each read of a hypervisor's device, which is one more system call, and opens the device anew for the next run.
- **QEMU closes its TAP some milliseconds before it ends.** The agent opened the device anew in that gap, and gave the dying run the id
  that the next process was to have. A guest that was then rebooted without the hook kept NAT on the old table: `make openstack` saw it in
  one run of two. A run that has ended now keeps no device, and the carrier counts only for a process without a report.
- **"Always exit with 0" was not enough.** With the prototype's interpreter missing, a restart of libvirtd killed the running guest.
  The hook is now part of the agent's static program, behind a shell script that passes on its output only if it has succeeded.
- **The prototype found the name with a regular expression.** A tenant's text is in the same XML, so the hook parses it.
- **Deleting a report once it is read** loses the name when the agent restarts. The agent marks each device as taken instead, before it passes a frame.
- **A guest that boots between the hook's installation and the agent's upgrade** has a report that says "booted" and a table that is
  full of connections. 0.2.0's mark in the device's alias shows that, and the start then counts as unknown.
  That missed a guest that was suspended during the upgrade, and so has no device: its live UDP got a second port. Every report that an
  agent finds beside 0.2.0's flow table is now doubted, and gives no start without its device. Voiding them all was simpler, but would end
  the connections of each migration that is under way.

## Guests without a hypervisor

| option | verdict |
|---|---|
| Every namespace needs a report too. | It breaks each script that was written for 0.2.0. |
| A veth always counts as a boot. | Wrong after the agent has lost its table, and after the port has moved. |
| **The name is the device's alias.** | Chosen. It is written before the first frame, lasts as long as the device, and goes with it to another host. |

At first a device without an alias was always a boot. But 0.2.0's own checks moved a namespace by giving it a new veth, and on real
processes that silently gave its UDP a second port. Now it is a boot only on a port that has had no run. On a port that has never left its
host it takes the last table, which does not harm a guest that did boot. Anywhere else it is unknown, which costs one write to the store.

"Has had no run" was still inferred from a missing table. A host that had lost its table took a running namespace's new device for a
boot, and a UDP socket was seen on ports 1384 and 1501.

| option | verdict |
|---|---|
| Only the alias `meshgate: booted` is a boot. | Each new namespace of a script for 0.2.0 would need the store and every gateway before its first datagram. |
| Keep the name in the namespace, as the alias of its `lo`. | The agent cannot write behind a veth, and a bridge may lead on to other namespaces. |
| No namespace outlasts a reboot, so the first start after one is a boot. | An old config disk beside an empty run folder looks the same. |
| **The host's record of the port is as old as its only binding, in the same epoch.** | Chosen. The rollback guard already had that fact. After its host has rebooted, a namespace that does not say `booted` needs the store for a term, and waits 193 s for UDP if a gateway's record has a gap too. |

That still inferred "no other host has had the port" from config of any age. A host that was cut off while the port went away and came back gave the
flows from the other host a second translation: at once through a gateway that was cut off too, and otherwise as soon as it heard a relay again.

| option | verdict |
|---|---|
| Name the run only after the store has confirmed the config. | Right, but no namespace would get NAT, or keep it over a new device, while the store is down. |
| Believe the config, and lose the table when a missed binding shows. | A gateway that has missed the same binding passes the second translation first. |
| Ask all gateways, as after a loss of state. | One dead gateway would cost each new namespace 193 s of UDP. |
| **Ask both, and take the first answer.** | Chosen. Either is a proof by itself, and both questions existed. |

We took TCP to need neither, since a segment without a flow is dropped. Writing the rule into the model showed the hole: the old table may still have a flow for a socket
that the guest has used again elsewhere, and its segments would then leave by the old port. So those flows wait too. New connections still do not.

## Being loud

| "the hook is missing" means | verdict |
|---|---|
| `--taps=link`, and no hook has called. | Hosts of veths use that flag too. |
| A guest has no report. | It comes too late to keep a guest away. And a tenant can cause it, by editing the `device_id` of a NIC that it has attached, so it must not refuse other tenants' bindings. It only fails `status`. |
| The hook has not called since the machine booted. | A container that is made anew without its mount keeps `/run`. |
| **The libvirt daemon that runs now has not called it.** | Chosen. A daemon that has exited for being idle raises nothing. |

## Terms

A table that lacks its past asks the store for a term. Hosts repeat requests, and a late copy must not draw a second term under the same
nonce. So a request names the term that it replaces. It is a field of the request for NAT ranges, and not a new kind of request, which a
relay of 0.2.0 would have refused with the whole stream.

A term could always take the port's spare range, as a rotation did. But an agent of 0.2.0 may have used that spare before the store
knew. So a term gets a new range, and takes the spare only when public addresses have run out.
