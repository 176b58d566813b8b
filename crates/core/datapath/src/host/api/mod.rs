//! The calls of [`Host`](super::Host) that concern one feature each.

mod balancers;
mod guests;
mod qos;
mod wires;
