# EA8. A cut UDP flow blocks what another rule admits

- **Found by** an outside test of the core.
- **Seen:** two VMs talked between fixed ports, and each admitted the other. One's rule was deleted. Its datagrams to the other were then dropped for 192 s, unless it had spoken first.
- **Cause, by reading:** a flow is judged by who opened it, and only TCP can replace a cut flow with a new one.
- **Open, and not attempted.** The VM's datagrams would have to open a flow the other way, and its peer's would then pass as answers. So a deleted rule would cut no flow in which both sides speak.
- **Test:** the case EA8, an expected failure.
