# An ingress limit destroys fragmented datagrams

- **Found by:** an outside test of verdicts and routes.
- **Showed as:** 17 to 30 of 56 datagrams arrived, with no drop counted.
- **Cause:** later fragments were orphans while their first waited, and then queued behind all other first fragments. Linux gives a datagram up after 64 fragments of others.
- **Fix:** a first fragment is remembered as soon as it is delayed.
- **Test:** `fragments_keep_their_order_under_an_ingress_limit`.
- **Cost:** none. The datagrams that open a flow to a balancer's member still queue as before, since their later fragments need the flow.
