# `status` hid the proxies of a host that was taken out

- **Found by** an outside test of what projects share, and one of web load balancers (WL10a).
- **Seen:** the host's line went at once, although it served for another minute. The manual says to stop its supervisor when `status` shows no proxy.
- **Cause:** only marked hosts were listed.
- **Fix:** each host that has a proxy is listed. It is a problem if no other host has room for a balancer's last ones.
- **Tests:** `a_host_that_is_taken_out_is_listed_and_so_is_a_proxy_that_cannot_be_added`, and the review's cases SV4 and WL10a.
- **Cost:** none.
