//! Whole runs against a stand-in for the cluster: a sound one must pass, and each way of
//! breaking it must be caught.

mod accusations;
mod cold;
mod dual_stack;
mod excuses;
mod fabric;
mod firewall;
mod moves;
mod traffic;
mod violations;

pub(crate) use fabric::plan;
