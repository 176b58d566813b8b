# A burst of 20,000 ports, and why it was refused

**The problem.** On 100 machines [`corvale-churn`](runs/0.5.0/after-churn.md) held its 1,000 changes a second, and failed in its burst: 4,207 writes got 429, and a write's p99 was 5.3 s.
No machine was full. The store took 28 ms for a transaction, and 118 at p99, while writes waited up to 726 ms to be put into one. So the API server was holding them back.

## The limit

In the burst the largest tenant makes about 3,000 writes a second, and the others 1,000. Deciding a port's creation takes about 0.1 ms of one thread, so one tenant's limit is near 10,000 a second on these cores.
With 28 ms for a transaction, the burst needs about 85 writes in flight. Nothing in the hardware stood in its way.

| what one write makes etcd do | before | now |
|---|---|---|
| a boot | its record, and two keys for its host | its record |
| a deletion | two records, and four keys of releases | the same |
| sweeping those releases | two guards and four deletions, by each server | by one server |

## What was wrong, and what each fix gained

The local runs have 40 hosts, 600 writes a second and a round trip of 10 ms to the store (`benchmarks/delayed --ports`), on five cores of a busy machine. Those cores are full at about 1,800 writes a second, so they cannot play the burst itself.

1. **The window took a slower path for its own queue.** It compares each transaction with the time that one takes in an idle store. A busy server never sees the store idle, so it kept the few milliseconds from before the load.
   Under load the machines' round trips rose to 20 ms, and the window shrank to its least size. The scheduler's model shows it: with a round trip that goes from 2 to 30 ms, a tenant that offered 15,000 writes had **12,030 refused, and now has none**.
   The window now ignores whatever delay its own work cannot explain, if the store does 20,000 keys a second.
2. **A transaction had 192 records at any distance,** which is 96 writes with their keys. It now has what the store does in half a round trip, if that is more. This was not timed apart.
3. **Transactions still overtook each other.** `etcd/order.go` released a transaction just before its predecessor's proposal. Waking its thread often took the core from that predecessor. A log of each conflict showed 335 such failures in 10 s, and each costs the tenant a round trip.
   A lock now lasts until just after the proposal. That left 5. With only etcd changed, a write's p99 fell from **229 to 143 ms**, and its median stayed at 58.
4. **Both servers did every tenant's upkeep.** Their sweeps failed each other, and one server's reclaim of NAT ranges failed the other's transactions in flight. Upkeep is now left to the tenant's writer, for 15 s at most.
5. **A revocation waited in the same line as the boots,** and was refused with them. It now passes them, and has a share of the backlog to itself.

Three smaller changes were not timed apart. A read waits 1 ms for each that is under way, so polls cost a slow store less. The server publishes one view for all that has come.
And a tenant's connections go to the busy lane from 512 waiting writes, where they have half of the cores: 3,000 writes a second keep more than the old 128 under way.

## On many machines again

One run with causes 1 to 4 fixed had 4,000 hosts on 92 other machines. **The burst still failed.**

| | before | with them |
|---|---|---|
| writes saved; refused | 99,501; 4,207 | 101,739; 276 |
| a write: p50; p99 in ms | 82; 5,267 | 58; 2,271 |
| a small tenant's change | 118; 183 | 64; 210 |
| the largest tenant's | 2,975; never | 1,067; 4,785 |
| a bare round trip within the control plane | 19.7 | 7.4 |

The servers saved about 3,500 writes a second of the 3,950 that came. The largest tenant's API server had 4 cores, of which 2.8 were busy over the whole run, so they were probably full in the burst. The callers' machine lost a quarter of its time to the hypervisor.
The other API server had a third of the writes, and used three quarters as much CPU. So much of the cost is in following the store and the relays.

Relays therefore merge their news for 8 ms and not 2, and a busy server's tenant with under 12 waiting writes waits for a group commit. Locally that took transactions from 305 to 222 a second, **and saved no CPU that I could measure.**
The server's profile is flat. Copying and freeing the nodes of its maps leads with about a fifth, because the address log keeps a view of every transaction.

[On one machine](rounds.md#1000-hosts-on-one-machine-worse) one burst of three was saved with no refusal, and a write's p99 of 169 ms. In the other two the hosts collapsed, and writes were refused.

**Histories under this load** are linearizable. Two runs of 40 s with faults and `--ports-per-s 500` recorded 18,467 and 14,058 operations, beside about 650 further writes a second. The faults kept that under the 1,000 that were offered.

## Wrong turns

- **My first window was never narrower than 16,000 keys a second times the last transaction's time.** That feeds on itself when the queue really is its own. In the model's flood, a bystander's slowest write then took 176 ms, where the test allows 100. Subtracting the server's own work ends that.
- **I took the conflicts for the two servers' sweeps.** They stayed at 30 a second once only one swept. Nine in ten were cause 3.
- **I first loaded 24 hosts with 20,000 VMs.** A host sends its whole list of devices for each boot, so those lists led the profile. With Corvale's 23 ports on a host they are small. With hundreds of containers on each they would not be, and that is still open.

## Not built

- **One key for all of a transaction's releases.** It would take a deletion from ten operations in etcd to about three. But a release is found, rewritten and restored by its own key, and the store's apply loop was a quarter of its time.
- **One pipeline for each server, in place of one for each tenant.** It would cut 450 transactions a second to about 280, by my count. A transaction costs far more than its keys, at the store and at each relay.
