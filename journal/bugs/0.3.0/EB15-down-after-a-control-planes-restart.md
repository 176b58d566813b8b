# EB15. Ports were `DOWN` just after the control plane had restarted

- **Found by** an outside test of the clients.
- **Seen:** in eight restarts of an API server with all relays, four lists had a running VM's port as `DOWN`, and 26 bindings got 409.
- **Cause, by reading:** a server opens once most agents are heard. If it hears every relay, it takes a host that it has never seen for absent, without the 3 s that a host gets which it has seen leave.
- **Open, and not attempted.**
- **Test:** the case EB15, an expected failure.
