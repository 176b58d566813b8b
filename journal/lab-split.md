# Taking the lab out of the product

**The problem.** `bin/meshgate` linked the benchmark, the launcher and the demo: 16,000 lines that no real
machine runs. The agent had sockets on which anyone could pose as any port, and flags that cut it off from
its relays. They were off by default, but no build lacked them. A review found both with `cargo tree`.

## The commands

| option | |
|---|---|
| A Cargo feature in `meshgate` | The program that is tested would not be the one that is installed. |
| Tell users to type `meshgate-lab up` | It breaks every script. |
| **`meshgate` execs `meshgate-lab`** | Chosen. The process keeps its id, so signals and exit codes need no code. |

`meshgate` looks only beside itself. The launcher also searches `bin` folders above it, which a program
that root runs on a real machine must not do. We compared `--help`, `-h`, `help`, a bad flag and the
completion script before and after, for the six moved commands and three others: no byte differs.

## The agent

Here a feature is the only way, because the code is in the packet loop. We did not want `#[cfg]` at each
use. Without the feature, `lab/absent.rs` takes the place of `lab/`, and its sockets and rings are enums
with no variant. The rest of the agent is the same text in both builds. The price is that a new method
must be declared twice, so `make lint` checks both forms. The flags are still parsed, hidden, so that the
error can say which agent to use.

The feature is on by default, so that `cargo test` works. Whoever packages the agent must use
`make product`.

| stripped | with the lab | without |
|---|---|---|
| `meshgate` | 17.9 MB, at the start of this round | 14.6 MB |
| `meshgate-agent` | 5.6 MB | 5.5 MB |

The linker script of hot functions is gone. It had saved about 2% of an agent's CPU
([cold-packets](cold-packets.md)), but renaming a function silently took that function out of it.

## Libraries

- **Keys.** Tenants' secrets came from SipHash in counter mode. We first meant to put ChaCha in its place.
  That would have changed every run of the simulator, and made the seeds of open bugs useless. So the core
  now has no generator: it is passed a function. The API server passes `rand`'s ChaCha, which the system
  seeds, and the simulator passes the old stream, which need not be secret.
- **One token bucket and one SplitMix,** in `model`. The simulator's counts over 600 seeds did not change.
- **One HTTP client.** Calls to Keystone and Nova need reqwest's proxies and redirects, so our own client
  moved to reqwest, with those and retries turned off. One thing differs: the 2 s allowed for connecting now
  include the TLS handshake. A write to a frozen server on a new connection is therefore *refused* after
  2 s, which is true, where it was *unknown* after 6.

## One test kit

`crates/lab/testkit` builds guests' packets and starts real hosts and gateways on files in memory. The
datapath's tests and benches, the fuzzer and the simulator each had their own code for that. The digests
of 150 simulated runs, which cover every packet's bytes, are the same as before.

What stays apart, and why:

- The benchmark's guests and the checks in `tests/` judge the product independently.
- The demo's guests run a real TCP stack, which is their point.
- The simulator reads packets with a parser of its own, because that parser is one of its checks.
- Each harness keeps its own loop. A scripted test, a fuzzer's input and a seeded network decide the
  order of events in different ways, and that order is what each is for.
