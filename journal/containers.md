# Containers: one command for a role, one image, and relays that come and go

## The problem

Most OpenStack clouds are installed by Kolla-Ansible or Helm, and neither could run Meshgate. A review had shown that the programs themselves need no systemd:
with the units' command lines copied by hand, a whole cloud ran in namespaces. What was missing was in the units alone: 57 flags, two packet filters, a TUN device, a sysctl,
a watchdog, and the last copy of a host's meters. Five places parsed the unit files to get at that (`deploy/rehearse`, two cases and two Rust tests), each with its own `sed`.

## `meshgate run`: replace the process, or stay as its parent?

The first plan was to prepare the machine and then `exec` the role, which keeps one process and the unit's main pid. It was dropped before it was written, for four reasons:

| what a unit did | why `exec` cannot |
|---|---|
| It copied the meters after the agent had ended. | Nobody is left to do it. A container has no `ExecStopPost`. |
| It stopped an agent with SIGTERM. | A host's agent has no handler, and process 1 ignores a signal that it has no handler for. Each stop would wait for the engine's SIGKILL. |
| It let the store's last process write the rollback guard. | When process 1 ends, the kernel kills the rest. The member would then be held back as after a reboot. |
| It killed an announcer that froze. | Docker's health checks kill nothing. |

So `meshgate run` stays, as a subreaper with no capabilities. It does not restart the role: every supervisor does that, with its own limits and logs.

`ExecStartPre` also gave an order for free: libvirt started only after the filter for TAPs was loaded. With `Type=simple` that order would have gone unnoticed, so the units are now `Type=notify`.
They still start as their own users. Their `ExecStartPre=+` had been root's, but `nft`, `ip` and `ip_forward` need only `CAP_NET_ADMIN`, which both agents have.

**Which user?** A lookup of `meshgate` by name needs a rule for machines that lack that user, and a writable `/etc/meshgate` to hand the keys over. "The owner of its credentials" needs neither, and
`found` and `join` set that owner already. A first draft also took all capabilities from a role whose credentials are root's. That would have broken `sudo make test` in a home folder of mode 0750, and root without capabilities still owns the machine's files.

**The operator's flags.** In a unit, a flag that was given twice was an error, unless it took a list. Now the operator's replaces ours. Lists still add up: replacing `--protect` would have opened the underlay of anyone who had added a network that way.

## The image

It is Debian's `essential` with `nft`, `ip` and the public authorities, made by `mmdebstrap`, which the packages' test uses already. The OCI layout is three JSON files, so the script writes them itself, and the test has `umoci` read them as a check.
An image of the programs alone would be smaller, but needs `nft` and `ip` rewritten as netlink calls, and gives scanners no list of packages.

The flags for `docker run` are in one script, `meshgate-container`. The guide, the Ansible role and the playbook for Kolla all call it. Kolla's own `kolla_container` module would have been the usual way there,
and would have brought Podman and `kolla-ansible stop`. But it would have been a second list of volumes and privileges, and one that no test could run without an engine.

**No container engine has run any of this.** `tests/image/docker` stands in for one, and refuses every flag that it does not carry out or know. It gives an unprivileged container Docker's default capabilities and a read-only `/proc/sys`.
The proxy writes there, which is why it is privileged although it gives everything up at once.

## Relays that come and go

| design | for | against |
|---|---|---|
| Relays register in the store, and agents get the list with their config. | No file to edit. | A new stored kind and format. A rebooted agent may not use its saved config before the roll call, and the roll call needs the list. |
| API servers tell relays, and relays tell agents. | Only the API servers' files change. | Servers disagree during every change, so agents need a rule for unions, and a saved copy with its own staleness. |
| **Each agent follows its own settings file.** | No new message. An old disk is the case that the roll call handles already. A ConfigMap or Ansible delivers it. | Somebody must edit every machine's file. |

Only the third was built. On a change the agent builds its link to the relays anew, as at a restart, while the datapath goes on. Keeping the stream in use would save one reconnection for each agent, at the price of renumbering relays in every timer of the selector.
API servers still take a restart, which costs nothing. A gateway fixes at its start what it keeps tenants from, so `meshgate run` refuses it a relay outside `PROTECT`. The change has not been measured on a large fleet.

## Prometheus's targets

Under `/meshgate/v1` the list would have needed an operator's token on the monitoring machine, and that token can capture any VM's packets. It is on the API server's metrics port instead, which only monitoring reaches.

## What running it found

- **Behind Kolla's HAProxy, every link was wrong.** Kolla's front is plain HTTP by default, and it reaches the API by TLS. A server with TLS ignored `X-Forwarded-Proto: http`, so clients were sent to `https://` at a plain port.
  Reading both sources had not shown it; a real HAProxy with the rendered configuration did at its first request.
- Kolla's `--playbook` finds its variables and filters only beside `site.yml`, so the guide copies the playbook there.
- DevStack writes Nova's `[neutron]` section even without Neutron, and in the background, while plug-ins run. The first draft wrote the same section, and would have raced with it.
- The packages' test of an upgrade ran step 1 of the upgrade guide, which has no commands.
- Two failures of the image's test were the test's own. It looked for the pool's first address among the announced routes, and for the final copy of the meters after the next agent had rightly renamed it.
- The test passed with the tests' build, and failed with the product's. The static agent reads `/dev/random`, which every engine provides and the stand-in did not.

## What a second person found

Somebody who had written none of it then followed the guides, with settings files as people save them. CRLF, a byte order mark, quotes and spaces started every role rightly. These did not work:

| what the operator did | what happened | now |
|---|---|---|
| Wrote `export RELAYS=...` or `export HOST_FLAGS=...`. | The line was dropped without a word. systemd had dropped it too, but had logged that. | It counts. |
| Ended a line in a comment. | `NAME=h # rack 3` named the agent `h # rack 3`. After a quoted value, `meshgate run` dropped the comment and the issuer did not, because each had its own code for quotes. | One function cuts it off for both. |
| Wrote a comment in Latin-1. | No role started, though the units of 0.4.0 had taken that file. | Only settings must be UTF-8. |
| Had a byte order mark, or spaces, at `NAME`. | The agent started, but libvirt's hook reads the file by itself and found no name. The hook never fails, so it reported no guest. | The hook takes the same spellings. |
| Saved the file in place, slowly. | `RELAYS=10.0.0.1:96` is a sound list, so the agent would leave all its relays for it. | An edit counts once two looks agree. A file that stays cut off inside that line still counts, since nothing tells it from an edit. |
| Put `--relays` into `HOST_FLAGS`, which the guide says adds to `RELAYS`. | The file that the agent follows lacked that relay, so the agent dropped it at once. | The file has both. |
| Rebooted a host with containers. | If libvirt came first, its hook made the folder for reports as root, and the agent could not write there. A unit has an order, and systemd hands over a whole folder. | `meshgate run` hands that folder over too. |

The missing order has a second cost, which is open: a guest that starts before the host's container has no filter between it and the host's kernel. The guide says so.

These worked at the first try: `deploy/rehearse`, the packages by the guide's own commands, the new programs under the units of 0.4.0 with a rollback, a real Prometheus, and the guide's steps to add and remove a relay.
The last two are now part of `make test-image`.
