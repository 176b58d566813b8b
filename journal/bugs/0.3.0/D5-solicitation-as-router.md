# D5. A secured VM solicited from the router's link-local address

- **Found by** an outside review of the causes.
- **Seen:** Another project's guest learnt the wrong MAC for its router, and lost 50 of 50 datagrams.
- **Cause:** Any link-local source was allowed because the host answers. But unknown targets were passed on unchanged.
- **Fix:** Such a question is answered by the host, or is asked anew from an address of the port.
- **Test:** `provider::a_solicitation_from_another_link_local_address_goes_on_from_the_ports_own`.
- **Cost:** none that was measured.
- **Tried or rejected:** Asking from the port's link-local address: such a guest ignores the answer.
