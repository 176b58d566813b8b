# Fewer and cheaper batches

**The problem.** At 4,000 hosts on one machine, config took 3 of the hosts' 12 cores in `corvale`, and 6 of 17 in `corvale-failover`.
Of the 31,000 batches a second in `corvale`, 16,000 were the periodic round, and 4,000 only answered a request for a proof of freshness.
