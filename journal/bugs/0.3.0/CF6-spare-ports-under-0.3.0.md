# CF6. Release 0.3.0 takes the answers to a spare port for a health check's (open)

- **Found by** an outside test of [K35](K35-no-udp-after-a-lost-table.md)'s fix, which brought it.
- **Seen:** The known issues say how it shows.
- **Cause:** That release gives a monitor every answer to a port from 60,000, and uses all from 1,024 up to there itself.
- **Test:** the case CF6.

Release 0.3.0 cannot be changed, and a member may come under it at any later time, by a rollback. A new flow after a lost table can get only one of these:

| its port | result |
|---|---|
| from 60,000 | It works until the member comes under 0.3.0. That is this bug, which takes a lost table and a step back. |
| from 1,024 to 59,999 | A lost flow that 0.3.0 opened may have had it, and the lost table cannot say. The new client would get another's data. |
| below 1,024 | Any client would get what servers allow only a privileged one. |
| none for 192 s | That is K35, which takes only the lost table, and stops every new flow of the member. |

So no choice is free of a bug, and the first is the least. Holding spare ports back until the upgrade has ended would bring K35 back for that time, and would not help in a rollback.
