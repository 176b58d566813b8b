# B5b. A split of the underlay doubles a shared limit (open)

- **Found by** an outside test of the core under faults.
- **Seen:** two hosts, each with a gateway that hears neither the other host nor the other gateway, each send at a router's whole limit.
- **No fix is possible** that gives a project its limit beside a dead gateway. To each side of a full split, the other's gateway is dead and its hosts are idle. Whatever one side sends then, both send in the split.
- **A failed attempt,** in 481a1bb0, chose the other way: a host took only that part of its share which the gateways that answer it make up.
  With one of two gateways dead for four fifths of the run, a limit of 10,000 packets a second passed 6,170. Hosts that each miss one gateway got a quarter each. One fault would so cost every limited project half of its rate, to mend a case of three cuts.
- **Not built:** in the case the two hosts still hear each other, and could pass reports on. But no host knows which others use a limit, so beside any dead gateway each would tell all of its tenant's, ten times a second.
- **Test:** the case B5b.
