# WL1. A client without a certificate passed `MANDATORY`

- **Found by** an outside test of web load balancers.
- **Seen:** a stranger visited an open listener with TLS 1.2, and offered that session to a listener that demands a certificate. 9 to 14 of 20 requests were served.
- **Cause:** a proxy's listeners shared HAProxy's cache of sessions, and a resumed session is not verified.
- **Fix:** there is no cache. Tickets remain, whose keys each listener draws for itself, but a listener that asks for certificates gives none: a ticket would outlive its certificate. A running proxy would have kept the hole until its next edit, so a supervisor that starts now reloads each proxy whose config it would write differently.
- **Test:** `no_session_of_an_open_listener_passes_one_that_demands_a_certificate`, and `a_proxy_whose_config_another_release_has_written_gets_a_new_process_without_an_edit`.
- **Cost:** a client that has no tickets, or shows a certificate, makes a full handshake on each connection. The upgrade reloads every proxy once.
