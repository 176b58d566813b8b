# A full subnet kept a proxy on a host that was taken out

- **Found by** an outside test of what projects share, and one of web load balancers (WL10b).
- **Seen:** 90 s after `meshgate proxies 0 h1`, h1 still served, and got the tenant's new key. `retire` was refused, and `status` said that all was well.
- **Cause:** a drain waited while any host had room for a successor, although the successor's port was refused in every round. Upkeep dropped that error.
- **Fix:** after a refusal the proxy is drained first, and its successor gets its address. If all of a balancer's hosts are taken out, one serves while the others are replaced. A lone proxy is replaced in one write. A successor that fails to start holds up no drain while another serves.
  `status` tries the upkeep that is due on a private copy, and shows each refusal (`write/refusals.rs`). That needs no memory of past errors, so every server says the same.
- **Tests:** `a_full_subnet_keeps_no_proxy_on_a_host_that_is_taken_out`, `a_host_that_is_taken_out_is_listed_and_so_is_a_proxy_that_cannot_be_added`, and the review's cases SV3 and WL10b.
- **Cost:** such a balancer has one proxy less for about a minute. With only one, its connections end.
