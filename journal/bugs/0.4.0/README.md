# Bugs of release 0.4.0

- [A load balancer served through a router that was down](balancer-passes-a-router-that-is-down.md)
- [A burst from a physical network was charged for one segment](a-burst-from-a-wire-passed-its-limit.md)
- [An address that is contested after a restore was checked in seven places](contested-addresses-checked-once.md)
- [A host's crash lost up to 5 minutes of billed traffic](crash-lost-minutes-of-counts.md)
- [A VM reached a host's kernel if the flat network's device was in a bridge](flat-device-in-a-bridge.md)
- [A guest needs no tags to pin a SLAAC subnet (open)](guest-pins-a-subnet-without-tags.md)
- [A new route to a middlebox ended a load balancer's open connections](middlebox-route-ended-balanced-connections.md)
- [A project's DNS queries reached the next holder of its name server's address](name-server-changes-project.md)
- [A name server that only another owner's network named went to the next project](name-server-named-on-another-network.md)
- [One frame was `wrongly_allowed` in a run on 87 machines](one-frame-wrongly-allowed.md)
- [Any project reached the floating IPs of an external network that it could not see](private-external-network.md)
- [A public virtual IP went to another project while its holder's host was cut off](public-virtual-ip-changes-project.md)
- [A switched guest went back to Neutron's bridge when it was stopped and started](switched-guest-returns-to-neutron.md)
- [Two faults of `make smoke`](two-faults-of-the-brief-check.md)
- [A server took an agent that it could not hear for one that was gone](unknown-hosts.md)
- [A virtual IP went to another project while its holder's host was cut off](virtual-ip-with-a-cut-off-holder.md)
- [A simulated member refused a SYN for a socket from before its boot](simulated-member-remembers-a-socket.md)
- [Six holes in the first version of the floor](holes-in-the-floor.md)
- [The checker took a slow write for a wrong refusal](a-slow-write-taken-for-a-wrong-refusal.md)
- [Two races in tests](two-races-in-tests.md)
- [A held answer arrives after its rule has gone](a-held-answer-and-a-later-rule.md)
- [Floods and ordinary traffic, tried from outside](floods-and-ordinary-traffic-from-outside.md)
- [Web load balancers, tried from the outside](web-balancers-from-outside.md)
- [Power cuts and resets, tried from the outside](power-cuts-and-resets-from-outside.md)
