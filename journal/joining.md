# Packages, joining and renewal

## The problem

Release 0.2.0 was installed by hand: for each machine an `enrol` on the operator's machine, a copy of its private key, an edited file and a unit.
Every certificate then had to be made and copied again within a year. For 4,000 hosts, all automation was the operator's to write. No unit had ever run
under systemd: `deploy/rehearse` runs only their command lines.

## Who signs

Renewal without an operator needs a running process that can sign. Until now none had the secret. These options were weighed, and only the last was built.

| option | for | against |
|---|---|---|
| The API servers | No new process, and there are several. | Tenants reach them. They cannot answer before the store has started, and the store needs its members' certificates first. |
| An intermediate authority on each control machine | Any one can fail. | The root says that it has no intermediates, and Python's and Go's clients enforce that. Running clouds would need a new root. |
| `join` copies the secret to every control machine | Any one can fail. | The secret travels, and lies on three disks. |
| **A separate issuer on the founder** | The secret stays where it was made, readable by root and one unit. | It is one machine. |

One machine is enough, because nothing that runs depends on it. Certificates last a year and are renewed daily, so its loss leaves 364 days to
put the secret from the safe on another.

## Tokens without a record

A token is signed, and not stored, since the control machines must join before there is a store. It must still work only once for a name.

- **Hosts and gateways.** The store already counts each name's retirements, to revoke certificates. The token holds that count, and the join is one write that
  demands a free name with that count. After a join the name is taken, and after a retirement the count is higher. So a stolen host cannot return with the token
  in its shell's history.
- **Control machines.** Their token names one issuer, which records its use on its own disk.
- **Patterns such as `rack3-*` lost.** A pattern has no count for each name, so it would let a retired name back in.
- **A lost answer** must not leave the name taken by nobody. The machine saves the seed of its keys before it asks, and the issuer makes the write's idempotency key
  from the public keys. So only the same machine gets the same answer again.

The token holds the authority's public key, and not a hash of its certificate. The first connection is then ordinary TLS, with no step that accepts an unverified peer.

## Renewal

- **The key stays.** A new key means two files that must change together, and a crash between them would leave an agent unable to start. One rename cannot.
- **It renews every day,** and not when a certificate is two thirds old. That needs no rule about whose clock decides, and a closed firewall shows on the first
  day instead of the 243rd.
- A certificate is renewed with all of its names and its own lifetime, so those made by hand renew too.

## Packages

`deploy/debian/build` calls `dpkg-shlibdeps`, `dpkg-gencontrol` and `dpkg-deb`. With debhelper we would have to turn off most of what it does: the compilers
are newer than Debian's, and a package must restart nothing, because an upgrade has an order across machines.

The three packages take 8.1, 7.4 and 4.0 MB. Linked by mold 1.10, the static agent crashes at its start, and `make package` stops there. GNU ld's works.

## Under real systemd

The first run of `tests/packages/run` showed that **the proxy could not start under its unit:** as a user other than root it may not bind ports 53 and 80.
It now lowers `ip_unprivileged_port_start` in its own namespace, which needs no further capability. `deploy/rehearse` had hidden that twice over. It stopped
at `/dev/net/tun`, and it set a unit's `Environment` only after its command.

The test machine's KVM boots no stock kernel, so the guests are emulated. With a quarter of a core each, three control machines did nothing but serve their
timers, and elected no leader. With `-icount` a guest's clock goes by its instructions, and they did.

The guide's ten commands with one control machine took 20 minutes that way, and the test never reached its end. It now uses `systemd-nspawn` with user namespaces,
and the same ten commands with three control machines take 20 s. The price is that every machine has the test machine's kernel, and not Debian's.

The containers showed that the proxy stopped, without a reason, where Linux lets only the machine's root lengthen a queue or force a buffer's size. It now does without both.

## A newcomer follows the guides

A model that had read none of the product's source typed the tutorial, the install, a restore, the upgrade from 0.2.0 and the rollback, at cf8b3dca.
It had 12 questions, and 2 steps failed. The pages now answer each, but no second newcomer has read them.

| page | questions | failed |
|---|---|---|
| README | What else does the build need? What are an agent, a relay and the store? | |
| tutorial | What do the 13 processes do? Why does a member see the balancer's address? | |
| install | How do the packages get there? Where does `openstack` run? How does the API get a DNS name? Where is the inventory? Which address do I ping? | The check's last step got 409, because the router still had its interface. |
| restore | Where are the secret and the users file? | |
| upgrade | Where do I log in? Which are the hook's two files? | After the change to packages, a rollback left 0.3.0 running, with no error: the packages' units name `/usr/bin`. |

The mended rollback then worked by hand. No automatic test rolls back from packages.

At 68a820b1, with load averages of 130 to 500 on 32 cores:

- `make demo` passed from a clean clone. It took 34 minutes, and 48 of CPU time, so it says nothing about the target of three minutes on an idle machine.
- `make package` worked from a clone, with 33 warnings that the agent's profile is stale.
- All three ways of `make test-packages` passed on those packages, but the target itself did not run to its end. For lack of time it got `-o earlier` and a
  ready build of 0.2.0, and was stopped after the guide's way. The other two ran beside it, by `tests/packages/run`.
