# Release 0.5.0: the checks of an operator and a tenant

None of these checks is part of CI, and none had run on the code of 0.5.0. A model ran them, and typed the guides' commands.
All ran on one machine of 32 cores that other tests kept at a load average of 85 to 400, so their times say nothing about the product.

## What ran

| check | programs of | result |
|---|---|---|
| `make demo`, as root | `a2d41ff2` | passed |
| `make clients` | `a2d41ff2` | 38 of 38 passed, with 108 of Tempest's 108 tests and the 5 of Terraform |
| `make openstack` | `a2d41ff2` | 43 of 43 passed |
| the packages, by the ways `guide`, `ansible`, `upgrade` and `apt` | `a2d41ff2` | all 4 passed |
| the image, by the ways `guide`, `kolla` and `devstack` | `a2d41ff2` | all 3 passed |
| `make rehearse` | `a2d41ff2` | passed |
| the first tutorial | `a2d41ff2` | **failed once**, and passed once |
| the second tutorial | `a2d41ff2` | **failed once**, and passed once |
| 143 commands of the features' and the operator's pages | `a2d41ff2` | see [below](#the-pages-commands) |
| `make clients` | `b2d49ac1` | 38 of 38 passed |
| `make openstack`, for boots, migrations, reboots and an evacuation | `b2d49ac1` | 12 of 12 passed; the other 31 were not run |
| the packages, by the way `apt` | `b2d49ac1` | passed |

To save CPU, neither `make test-packages` nor `make product` was run whole. Their scripts were called on programs that were built once:
`meshgate` from `make programs`, and the agent by the command of `make product`. The programs of `b2d49ac1` and of 0.4.0 (`40c742f5`) were those of `make programs`, so their agents had the lab's code.

Not run: `make neutron`, and so `meshgate import` and the recipes that need Barbican; the commands of the page on BGP; and those that need a real Keystone's catalog, Open vSwitch or a container engine.

## The failures

- **A 503 from a starved store.** At a load of 350, the first tutorial's first write got 503, while the members logged each other as unreachable and elected again. That run was given up.
  One of the 143 commands got the same answer. A 503 is a true refusal, and the `openstack` command does not retry it.
- **A web load balancer that did not answer.** In the second tutorial, at a load of 300, the first call got no answer within 5 s although the load balancer was `ACTIVE`. The next call, a minute later, worked.
  The logs were not kept. Twelve repetitions of those steps at loads of 310 to 420 all got an answer, and the slowest command took 3.8 s. So a lack of CPU is likely, but the cause was not found.

## The pages' commands

They ran against one cluster from `meshgate up --taps --web`, with real names in the place of `PROJECT` and the like. 134 exited with 0.
Four rightly did not: three traces that the cloud's rules or addresses refuse, and a `check-rollback` beside a web load balancer. One got the 503 above. The other four were the pages' faults:

| page | what failed | now |
|---|---|---|
| load balancers | It named a subnet `public-subnet`, which no guide makes. | It says `public`. |
| firewall logs, twice | The `openstack` command has no `network log`. | The page names the plug-in, with which both commands worked. |
| tracing | A tenant's `trace` did not trust the API's certificate. | The page names `MESHGATE_CACERT`. |

Reading found three more. The API's page said that bare-metal and SR-IOV ports are refused. The gateways' page had a step for a blackhole route, which the gateway's filter has made needless.
And the upgrade never restarted `meshgate-announce`, so that went on with the old program.

## An upgrade by apt had no test

The way `upgrade` begins with an install by hand, but the install guide leads to packages. The new way `apt` installs 0.4.0's packages, upgrades, rolls back and upgrades again, with one TCP connection through NAT open throughout.
After each round it looks for a process whose program has been replaced. With the guide's old steps, that check failed on `meshgate-announce`.

## Live migration under real Nova

In four migrations at `a2d41ff2`, the guest was silent for 68 to 110 ms. QEMU's own pause was 55 to 86 ms of that, and the network's part at most 8 ms. A migration that was rolled back lost none of 1,391 pings.
At `b2d49ac1`, with the load at 160 to 190 where it had been 130 to 160, the silence was 105 to 150 ms, of which QEMU's pause was 78 to 120 ms and the network's part at most 13 ms.
