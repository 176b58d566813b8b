# What grew in the soak

## The problem

In a 30-minute soak with steady traffic and churn, a host's agent grew from 790 to 963 KiB and the store's
file from 8 to 16 MB. Neither had levelled off, and nobody knew why.

## How it was found

`soak.toml` at a hundredth of its size (40 hosts), with ten times its churn to make growth show sooner:

```sh
bin/meshgate bench workloads/soak.toml --scale 0.01 --set duration_s=3600 --out /tmp/soak \
    --set churn.vm_moves_per_s=2 --set churn.vm_boots_per_s=2 --set churn.rule_edits_per_s=0.2
```

`/proc/PID/smaps` put all of the agents' growth in the heap: 420 KiB at two minutes, and 546 KiB at 24.
The number of tenants, ports and flows on a host did not change. Walking the heap's chunks through
`/proc/PID/mem`, and comparing their sizes over time, showed two causes.

| cause | size | bounded? | fix |
|---|---|---|---|
| glibc's per-thread cache keeps up to seven freed blocks of each size up to 1 KiB, and fills as odd sizes turn up | 138 KB per agent after 21 minutes | at 236 KB | The launcher limits the cache to blocks of 128 bytes. One agent on a real host is left alone. |
| The list of emulated VMs' addresses never forgot a VM that had left | about 60 bytes per boot or move | at 16,384 VMs | It keeps the last 64 that left. |

The store had no leak. A backup, which holds only live records, was 621 KB at 21 minutes and 616 KB at 25.
The rest is history. It is compacted every ten minutes, so the file grows until the second or third
compaction, and etcd then uses the freed pages again. The report showed only the file's size, and now
has `store_used_mib` too.

One thing does grow with use: a port keeps its last 256 bindings, at about 30 bytes each.

## Result

One hour at 1fbe6e6, in MiB:

| minute | 5 | 10 | 20 | 30 | 35 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|---|
| 40 hosts' agents | 35.4 | 36.8 | 37.9 | 37.8 | 38.1 | 81.7 | 55.0 | 38.9 |
| the store's file | 4.3 | 10.4 | 23.4 | 27.5 | 27.5 | 27.5 | 27.5 | 27.5 |
| of which in use | | 6.8 | 11.7 | 9.1 | 16.8 | 7.7 | 5.2 | 5.3 |
| three store members | 240 | 297 | 428 | 450 | 431 | 446 | 443 | 427 |

Both level off. **This was not a clean run.** It had two cores of a machine whose load average reached 250,
and it counted 588 late changes and 143 broken connections, with no wrong answer. I did not find what made
the peak at 40 minutes; packets that pile up in a starved process are the likely cause. The soak has to be
repeated on a quiet machine before a release.

## Wrong guesses

I expected hosts to hold more tenants as VMs moved about, and then that tenants were kept after their
last VM had left. The gauges ruled out both. The heap walk at first counted cached blocks as live, which
looked like a leak of every size at once. That evenness was the clue.
