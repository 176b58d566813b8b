# Moving a very busy VM

**The problem.** In [one run of the full load](runs/0.5.0/full-1.md), a VM with thousands of new connections a second took 1.5 s to move.
Five connections broke, and 69 got no answer, while bare packets passed. [The first attempt to reproduce it](where-the-time-goes.md) had no delay between hosts, and did not show that failure.

`workloads/busy-move.toml` adds the cluster's round trip of 9 ms. With `--set 'event.0.delay_ms=[10,12]'` it shows both failures:
requests that are answered after 3 s, and FINs that are never answered.

## Where the time went

Each pull and each import was logged with its time. The VM's table had 30,000 to 50,000 flows, because a closed connection stays for 15 s and a UDP flow for 30 s or more.

1. **A pull brought 624 flows, and the next waited for it.** So 50,000 flows took 80 round trips, and 0.9 s.
2. **The copy ahead was thrown away.** It had 550 ms, did not finish, and the freeze began again at the first slot.
3. **Bursts came twice.** A pull was repeated after 10 ms, which is less than such a round trip under load. If a flow had expired meanwhile, the two answers ended at different slots, and each had the next burst pulled until the round's end.
4. **Most flows were put in twice,** first with the port and then with the table, which renamed and removed them in between. That took 2 µs a flow, while all of the host's packets waited.

Meanwhile the guest filled its 4,096 places for held packets, and the others waited past their 700 ms.

**Why a FIN was never answered.** The old host delivers the last ACK of a close to a guest that has already stopped. Its flow is then closed, and expires after 1.5 s.
The guest repeats its FIN on the new host, but the first repeats were lost with the held packets. A closed flow came back for 15 s only for the *peer's* FIN, since a delivery to the host's own VM was taken for certain.
Now it does for the VM's too. That alone is not enough: a table that is over a sixteenth full keeps no closed flows, and these hosts' tables were at times.

## The limit

All 50,000 flows are 3.9 MB, or 3 ms at 10 Gbit/s. After a copy ahead only the last one or two seconds' flows must cross, which is under 1 MB.
So the freeze needs one round trip, and the probe that times the move needs another: **about 20 ms,** or 45 ms at a round trip of 22.

## What each change gained

The tests in `tests/host/busy_moves.rs` move 40,000 flows on a simulated clock. The workload ran once without each change, with seed 1 and a round trip of 9 ms.

| change | in the tests, without it | with it | the workload's slowest move without it, ms |
|---|---|---|---|
| A pull brings 512 chunks, in place of 48. | 65 round trips | 7 | 643 |
| A round that is cut short counts as far as it has come. | 7 round trips, two before the copy's end | 3 | 145: no gain, since these copies now end in time |
| A repeat waits for the last burst's round trip. | 6.9 MB at 24 ms, where 3.5 are needed | 4.0 | 405, without this and the next |
| The answer to a repeat has no further burst pulled. | 6.9 MB, and 12.7 without both | 4.0 | |
| Each flow is put in once. | | | 257, at 2.6 µs a flow in place of 1.4 |
| All of those | | | 164 with them |

The round trip is measured without a new field: a pull adds its age to its round's number, which every release echoes. An old host of 0.4.0 still sends 48 chunks for a pull, so a move away from one gains only the other changes.

A profile then showed two fifths of the import in two walks through the copy, a tree of small nodes in cold memory. With pages of 256 slots, a flow took 0.77 and 0.95 µs in place of 1.17 and 1.19. The slowest move hardly changed: 124 and 153 ms, against 133 and 151.

## Before and after

The runs alternated, with seeds 1, 2 and 3, on six cores of a busy machine. Both agents were plain builds with that log. "Before" is a2d41ff2. The runs at 9 ms lack the pages.

| round trip | | the slowest move, ms | first try, % | broken | no answer | held packets lost, thousands |
|---|---|---|---|---|---|---|
| 9 ms | before | 1,118; 941; 1,036 | 97.3; 97.1; 97.6 | 0 | 0 | 32; 16; 13 |
| | after | 242; 118; 106 | 99.2; 99.999; 99.999 | 0 | 0 | 0 |
| 22 ms | before | 2,388; 2,149; 1,977 | 89.6; 88.9; 93.5 | 325; 318; 145 | 5; 193; 154 | 76; 55; 36 |
| | after | 223; 130; 151 | 99.999; 100; 100 | 0 | 0 | 0 |
| none, one run | before | 208 | 99.987 | 0 | 0 | 0 |
| | after | 122 | 99.998 | 0 | 0 | 0 |

In the run with 99.2%, the printed second tries came 1.5 s before the slow move, and on several hosts at once.

**Five runs of the new code failed or were invalid,** while a compiler ran on the same cores. It took 54 and 63% of them in the two runs that were looked at. The agents then shed new connections for seconds, and the slowest move took from 0.8 s to for ever. Up to 922 connections broke.
The old code, with over half of the cores stolen, broke 696. So this workload needs about three and a half cores of its own.

**A wrong guess** was that the flood queues or the resets had made such a move slower. That came from runs without a delay, at 487 to 725 ms. On free cores a2d41ff2, which has both, takes 208 ms. So those runs probably measured their machine. The older build was not run again.

## What is left

The move is still at three to six times its limit. It takes one or two pulls, and then 25 to 60 ms for the import, which is one step. The rest was not timed: about 1,700 held packets go on together, and the probe waits behind them.
It has not been run on many machines again.

| not built | why |
|---|---|
| Take the flows in by parts. | A table is taken whole or not at all, and a freeze or a guest's end between two parts would need rules that the model lacks. |
| Leave the closed flows behind. | By arithmetic they are most of the table, but a move is just when a FIN must be repeated. |
| Several pulls at once, for different slots. | It would speed up a move from 0.4.0 too, but the new host does not know where the flows lie. |
| Hold more packets, or for longer. | That hides the wait, and guests repeat their packets meanwhile. |
