# Running HAProxy for tenants

A web load balancer needs a process that reads strangers' bytes with a tenant's keys and a tenant's text, on a host that other tenants share.
An edit must take effect in 250 ms, and neither an edit nor a restart of ours may break a connection.
[The operator's page](../docs/operating/web-proxies.md) has the resulting rules and the figures.

## How a host learns its config

| option | against it |
|---|---|
| The supervisor asks every API server, and agents know nothing. Its messages were drafted, and no more. | It is a second way to distribute config, with its own order of versions. A host with a relay and no API server would fall behind. |
| The agent waits for the supervisor before it confirms a batch. | One slow key would hold up every tenant of that host. |
| **The config is in the port, the agent hands it on, and each proxy reports its own version among the host's devices.** | A reload is confirmed apart from the batch, so `meshgate wait` does not cover it. `ACTIVE` does. |

## An edit

These were weighed on paper, and the last was built.

| option | against it |
|---|---|
| HAProxy's master process | In 2.6 a reload gives no result, and the master is a second process for each proxy. |
| Its runtime commands for members, and a reload for the rest | Two ways to the same state, of which the first can stop halfway. |
| **A new process takes the listening sockets from the last. The supervisor retires that one only when the new one answers.** | Each edit costs a start, and long connections keep old processes alive. So they share one limit of memory. |

- **Idle connections.** By default the old process closes them at once, and a client that has just sent a request loses it. Without `idle-close-on-response`, both keep-alive clients of the crate's test
  lost one. With it, each idle connection gets one more answer from the old process.
  **At first that was by the old config,** and the supervisor only told that process which members had gone. A tester who had not written it left a connection idle for 40 s through a change of pool,
  and its request hung, because the way to the old members had closed. Now a stopping process hands the request to the newest one, over a local socket with the PROXY header, and the list of withdrawn members is deleted.
  A client's certificate cannot be handed on, so those listeners close idle connections after 20 s instead.
- **Failing members.** A new process takes every member for healthy until its first check. HAProxy's state file mends that, but also brings back ports and weights. So the file names only the failing members that the edit has left alone.
- **The first check.** HAProxy makes it as it starts, and one failure puts a member out. But the device must not exist until HAProxy listens, or the balancer's own monitor fails the proxy for a second.
  So a new proxy starts without monitors, and gets them by a reload a second later.

## Persistence without a table

Octavia keeps a table in one HAProxy, and copies it to a standby. Here three proxies serve at once and cannot reach each other. `SOURCE_IP` is a consistent hash over numbers that follow from the members' ids.
`HTTP_COOKIE` names the member. `APP_COOKIE` puts the member's name before the application's value, and takes it off on the way back. The price is that a script in the browser sees that prefix.

## A tenant's text

HAProxy reads a line as words, a fetch's arguments again with quotes, and a URL as a format. Rather than quote for each, every byte but letters, digits and four signs is written as `\xNN`, and a name that is no HTTP token matches nothing.

A regular expression is different, because it is meant as a program. HAProxy gives PCRE2 its default limit, and takes "gave up" for "no match". So a path made for the purpose gets round a policy that rejects: without the second expression below, the crate's test does.
Each expression is now anchored behind a lazy wildcard, so that one limit of 50,000 steps covers the whole search. Its negation is tried too, and if neither matches the request gets 400. CPU time for one path of 15,000 bytes, in single runs:

| expression | as written | anchored and limited |
|---|---|---|
| `^/(a+)+$` | 23 ms | 1 ms |
| `.*a.*a.*[bc]` | 23 ms | under 1 ms |
| `[a-z]+[0-9]` | under 1 ms | 53 ms |
| `a*?a*?[bc]` | under 1 ms | 94 ms |

**A wrong guess** was that the limit would only help. Anchoring turns off PCRE2's own shortcuts, as the last two rows show. Worse, the everyday `(.*)\.(jpg|png)$` gave up on a path of 600 bytes.
A leading wildcard is now dropped. An engine that never backtracks would end all this, but stock HAProxy has none. The same tester got round the check with a second, harmless value of the header.
HAProxy can ask only whether *some* value matches, so a policy that rejects now refuses a repeated header or cookie.

## The jail

HAProxy can drop its privileges by itself, but only after it has parsed certificates and expressions as root. So a thread of the supervisor enters the namespaces and the root folder, and starts it as its own user.
The supervisor binds the command socket and passes it in, so a proxy can write to no folder, and cannot leave a link for the supervisor to follow.
No file keeps a namespace or a process number. A new supervisor finds processes by their root folder, and a namespace ends with its last process.

Control groups would also count socket buffers, and share CPU by proxy rather than by process. They were left out, because the development machine's version 2 hierarchy had no controllers, so none of it could have been run.
The limits are resource limits, a set of cores, and the supervisor's own sum of each proxy's memory.

## The two missed targets

**A hundred at once.** A start of HAProxy takes 25 ms of CPU with one RSA certificate, and 17 ms without. Smaller caches and limits saved 2 ms. So 300 proxies need 7.5 s of CPU before anything of ours runs,
and the benchmark's three hosts shared 8 busy cores. A host of its own would need at least three idle cores for its hundred. That was not measured.
I guessed that the reload for monitors, which doubles the starts, was in the way. Putting it off for up to 5 s while other proxies start gave a p99 of 5.3 and 5.8 s, against 5.5 s between them. That is within the noise, so it was left out.

**Requests a second.** Each request and its answer cross the underlay four times, and so pass an agent eight times, with encryption. On the bridge they stay in the kernel. With everything on the same cores that halves the rate of small requests,
and costs a fifth when TLS handshakes dominate. The agents' share of the CPU was not profiled, and no run gave them cores of their own.

## The figures on a busy machine

`benchmarks/balancers/web.py` ran the client, two nginx members, the control plane and every host on the same 8 cores, which another job also used. The machine's load was 65 to 165, so quiet machines should do better.
These are release builds, with HAProxy 2.6 and a stand-in for Barbican.

| what | target | measured |
|---|---|---|
| from the POST of a tree to the first answer over TLS, one at a time | p99 of 1 s | p50 of 133 to 152 ms, and p99 of 171 to 214 ms, in six runs of 100 |
| the same, with 100 at once on three hosts | p99 of 1 s | **missed:** p99 of 5.5 to 10 s in those runs |
| requests a second through one proxy, against the same HAProxy on a kernel bridge, in three alternated pairs | 0.7 | **missed** with keep-alive: 0.45 to 0.54 for HTTP, and 0.56 to 0.64 for HTTPS. With a TLS handshake for each request, 0.80 to 0.84 |
| from an edit's request until `ACTIVE`, under load | 250 ms, and no failed request | p50 of 122 to 127 ms, and 237 ms at most, in 150 edits. None of 150,760 requests failed |
| 100 new connections a second, while the host of one proxy in three is cut off | only those open there fail | 1, 2 and 0 open ones failed in three rounds, and no later one. About 27 in each round took a second longer |
| the memory of an idle proxy | | 8 MiB |
