# An address log that lasts its 180 days

## The problem

A cluster that was grown to a million VMs had 1.0 GB of address log on each API server. The file stops at 8 GiB, and keeps rows for 180 days. That allows 0.55 boots a second.
Corvale makes 5, so its log would be full after 20 days. A full log took no new row, so `whois` then knew nothing of the present, and the first sign was an alert that writes had failed.

Five boots a second for 180 days are 78 million VMs, so each may take about 100 bytes. Its server's UUID alone is 16 random bytes.

## The options

| design | why, or why not |
|---|---|
| A default of 80 GiB. | The file may share its disk with the store. |
| Binary rows, with one for all of a VM's ranges. | By counting, about 95 bytes with SQLite's own, and no index for expiry. A VM that gets a further range would not fit. Release 0.4.0 could not use the file after a rollback. Not built. |
| One compressed block for each address and day. | Most tenants end a few rows a day on an address, and so short a block does not compress. Not built. |
| Blocks in order of time. | A VM that has run for months ends in any later block, so a question would read them all. Not built. |
| **The table as it was, and rounds that move its ended rows into blocks, in order of address.** | Chosen. A question reads about one block of each round. A cloud with under 500,000 rows keeps the file that it had. |

A round's step looks at 1,024 rows and is a transaction of its own, so the log goes on between steps. The table of deleted ports took as much as all the blocks would. Only a host's counts need it, and hosts keep those for 7 days. So a log with an archive keeps it for 8.

## What it gains

`cargo test -p meshgate-api --lib room_of_a_log -- --ignored --nocapture` boots a million VMs at 5 a second, of which 90,000 run at once, in 3,000 tenants of very different sizes. Each has two NAT ranges, and a tenth have a floating IP.
This is one run of a development build, on a core that also compiled.

| | |
|---|---|
| archived | 1.82 million rows in 74.3 MB: 41 bytes a row, and 86 a VM |
| a deleted port, for its 8 days | 165 bytes |
| a round's step | 24 ms, and 85 at most |
| a question, half of them with a window of two days, after 4 rounds | 37 ms |
| the server's own forecast for 8 GiB | 203 days |
| by calculation, once the deleted ports have reached their 8 days | 194 days |

So Corvale's 180 days fit, with 8% to spare. No log of that age was made, so a question's time after 300 rounds is not known. VMs that grow further ranges take more, and the server then says so.
The blocks are JSON under zstd, where two UUIDs and two times in text take most of the room. Binary columns might save a third (a guess).

## Rollback

Release 0.4.0 does not read the blocks, but its record of when it followed the store is still whole. So it would be *certain* that nobody had an archived address.
Cutting that record would have meant joining its parts again in each question. The log instead has two rows that say that a holder of `0.0.0.0/0` and of `::/0` lingered until the last archived time. Release 0.4.0 answers `UNCERTAIN` for those, and this release skips them.

A file that 0.4.0 has filled has no page for a new table or a first block. So the limit is set after the tables are made, and a step may pass it by a sixteenth.

## When it still does not fit

The server counts the rows that end in each hour. It divides the file's room by the last 24 hours' count, so a short burst raises no alarm, and a rate that is ten times too high shows within three hours.
A nearly full file forgets its oldest round. One of the two must go, the oldest rows or the newest, and abuse reports are mostly about the last days.
