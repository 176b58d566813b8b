//! How changes reach hosts: the relay's fan-out and the agent's follower, with no I/O.
