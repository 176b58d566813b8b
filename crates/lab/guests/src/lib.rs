//! Emulated VMs and outside servers, and the oracle that judges their frames.
