# 1,000 boots at once: where the time goes

The aim is 200 ms for 1,000 boots at once in a tenant of 40,000 VMs, with writes at 50 ms. **It is not met, and this
entry has a profile but no fix.**

The runs had 20 hosts, and everything on four cores of a shared machine, the benchmark too. So the times show only proportions.

| storm | writes, p99 | boots, p99 |
|---|---|---|
| the first of a run, four runs | 1.0 to 1.8 s | 2.1 to 4.6 s |
| a second one, with connections left open by the first; one run | 520 ms | 829 ms |

## The first storm is TLS

I had expected the writer or etcd. But the benchmark speaks HTTP/1.1, so 1,000 calls open 1,000 connections, and `perf` put over 40% of
all CPU time in P-384 arithmetic, at both ends. etcd had 5%. In three of the four runs, about 1,000 or more attempts also ended as unknown and were repeated,
probably because the benchmark took a server that was busy with handshakes for frozen.

rustls 0.23.49 picks P-384 whenever both ends have it, and *ring* is slow at that curve. Every other handshake in the fleet uses the same settings.

| option | |
|---|---|
| List X25519 first. | Tried. It changes nothing, because the server goes by a ranking of its own. |
| Do not offer P-384. | One line. Not taken: that ranking is deliberate, its source calls the smaller curves weakened, and these streams carry tokens and tenants' secrets. I could not find out what lies behind the word. |
| X25519MLKEM768, from *aws-lc*, in the API server and its client. | rustls ranks it highest, and it should be much cheaper than this P-384. It adds a large C library. Not tried, and the next thing to try. |
| Have the benchmark use HTTP/2. | It would improve the figure and not the product. |

## The second is spread out

In its 0.8 s the agents took 1.2 s of CPU time, the API servers 0.7, the benchmark 0.7, etcd 0.2 and the relays 0.2. The agents' largest item was
asking whether each emulated VM is attached, which counts only because each host had 2,000 VMs. An eighth of the API servers' time was still P-384, for new
connections, and nothing else stood out.
