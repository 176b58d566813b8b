# UT3, UT6 to UT10. Six tests raced with the programs

**Found by:** a review of unsteady tests, on crowded cores with stalls. None was the product's fault.

| id | test | cause | fix |
|---|---|---|---|
| UT3 | a copied database does not outvote a sound one | It emptied a log, and with it advice that is logged only once. That could also erase the line which the test forbids. | The log stays whole, and comparisons are counted from where it was emptied. |
| UT6 | a snapshot is of one moment | A write of 12,000 records had one try of 2.8 s. | It is sent until it has a verdict. |
| UT7 | a body is read while its login waits | The same, for a bulk request. | The round is repeated after a 504, and after nothing else. |
| UT8 | no epoch opens while a gateway misses it | A command was asked once, and met an election. | It is asked again after "no majority". It must still fail each time. |
| UT9 | keepalived moves an address | With an advertisement each 0.1 s, a stall of 0.3 s elected the backup. | It advertises each second, which is keepalived's default. |
| UT10 | a guest migrates on a provider network | The killed agent's report could stand for the new agent's. | The running agent must first answer a query. |

Three tests that the review only suspected now wait for a counter or a status, where they read it once. A fourth measures a stall until the agent has run again.
The review's other suspects are unchanged: a sleep in `borders.rs`, `ledger.rs` and `text.rs`, exact counts in `outages.rs`, `keystone.rs` and the balancers' statistics, and seven places that send one datagram without `Losses`.
