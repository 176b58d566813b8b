# WL7, RP3, RP4. Cookies of several pools, and of the application

- **Found by** an outside test of web load balancers, and an outside test that played other operators' reports.
- **Seen:** with `APP_COOKIE`, rules and other pools saw `m136259~alice` for `alice`. Two pools with `HTTP_COOKIE` overwrote each other's cookie.
- **Cause:** the member's name was put before the application's value, and taken off only in its own backend. Every pool's cookie was `SRV`.
- **Fix:** each pool has a cookie of its own. For `APP_COOKIE` it is set with the application's, with the same attributes. Browsers still hold the cookies of 0.5.0, so those are understood too.
- **Test:** `each_pool_keeps_its_own_member_and_all_get_the_applications_cookie_as_it_was_set`.
- **Cost:** a client that keeps only the application's cookie is no longer kept on its member.
