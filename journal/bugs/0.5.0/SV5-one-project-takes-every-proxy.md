# One project took every proxy of the cloud

- **Found by** an outside test of what projects share.
- **Seen:** with two hosts for 20 proxies each, a project with the default quotas made 20 web load balancers. The next project's first got 503.
- **Cause:** placement checked only each host's capacity.
- **Fix:** as for public addresses, a project gets a further load balancer's proxies only while it has fewer than are free beyond a reserve of an eighth. Its first load balancer and replacements are exempt. So is a project whose `load_balancer` quota the operator has set.
- **Tests:** `a_project_gets_under_half_of_the_clouds_proxies_unless_its_quota_is_set`, and the review's case SV5.
- **Cost:** a cloud with one large project needs that quota set, or twice the room.
