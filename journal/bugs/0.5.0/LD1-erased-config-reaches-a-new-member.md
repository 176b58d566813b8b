# After a restore, a public listener reached a private pool

- **Found by** an outside test that played other tests' leads.
- **Seen:** a restore erased a member and a certificate's renewal. The old key was gone, so the proxies kept the later config. A new member of another pool then got half of the outside's requests.
- **Cause:** ways take the VIP's ports in turn, and the restore took that counter back. The new member got the port that the running config still called.
- **Fix:** in a new epoch a balancer gives out no way until each of its older proxies is known to serve a config that the store has. It is pending meanwhile, and upkeep then adds what waited. The counter also leaps by half of its range, for processes that are still retiring.
- **Tests:** `a_member_gets_no_way_while_a_proxy_may_serve_a_config_that_a_restore_has_erased`, and the case LD1.
- **Cost:** after a restore, a new member waits for a silent proxy's replacement, which takes about 10 s.
- **Design that lost, unbuilt:** the leap alone. Two restores of one backup would leap to the same port.
