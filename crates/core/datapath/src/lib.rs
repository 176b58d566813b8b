//! Switching, routing, firewall, NAT and handoff, with no I/O.
