# Floods and ordinary traffic, tried from outside

Somebody who wrote none of it tried 0ae8c5fd with Linux guests, in the cases' sandbox. Each figure is from one run, on three cores of a busy machine.

## Found

The second is fixed: the director must be of the server's project. The simulator then found that a route's former next hop could go on answering (seed 10000009500027), so direct return now needs a director that has the address itself. The first is fixed too: `check_route` guards against a second translation, so it now passes an address that needs none (`a_server_behind_a_director_answers_the_outsides_datagrams_directly`). The third is open.

1. **Direct server return drops UDP answers to an IPv6 client on the outside, if the server has port security.** The server has an address pair for the virtual IP, and its host counts `flow_cut`.
   TCP works there, and so does UDP for a server without port security, for clients inside, and by a floating IP. It failed on 777e8ba8 too.
   By reading, `filters::check_route` takes the director for a middlebox whose route has gone. IPv4 without NAT would then fail too, and was not tried.
2. **A forged call opens a server's way to the outside, even from another project.** A port without port security sends a SYN from an outside IPv6 address to a neighbour that has no egress rule.
   That neighbour's SYN-ACK and data now reach the outside address, where 777e8ba8 dropped them. `is_answer_to` does not compare projects, as the client's side does.
   The server's ingress rules must admit the SYN, and only an admin can give a guest project such a port. The manual says only that a server may answer the caller's own port.
3. **A port without port security can no longer open a UDP flow to the outside from a virtual IP that another port holds.** It used to leave by source NAT, as a SYN still does. It is now taken for an answer, and dropped.

## What held

- **Answers in another port's name.** Seven kinds of port answered four pairs of caller and callee on a shared network, with TCP, UDP, pings and GRE, over IPv4 and IPv6. No answer passed from another project than the callee's, or from a port with no right to the address.
  None passed with other port numbers, as a SYN, for a load balancer or for the outside. Answers stopped once the pair, the client's rule or the callee was gone, or port security was on.
- **Answers by a floating IP.** No port of another project could send in the holder's flows, nor could one without an egress rule for the outside.
- **Direct server return** carried TCP, UDP and fragments for clients on the link, behind a router and on the outside, in both families, except as above.
- **Resets** came only from a port that the rules open, for a neighbour, another project and the outside, in both families.
- **Floods** of 10,000 packets a second for 5 s: SYNs, UDP and GRE at an IPv6 address, stray ACKs and SYNs at an IPv6 balancer, and repeated stray ACKs at a floating IP. No call failed.
  Incomplete fragments cost the flooded VM 7 UDP exchanges, and the other tenant none.
- **`benchmarks/floods/run.py`** passed at 15,000 a second with `udp forward`, `ack floating-ip`, `syn outside` and `udp neighbour`.
  In the first, 33 and 39 of about 58 new UDP calls to that forward failed in two runs, and 39 on 777e8ba8. The benchmark only asks that those recover.

Higher rates, full tables, moves, reserved ports and offloads were not tried.
