//! Instants and spans. Messages between agents carry them, so they are defined with those.

pub use meshgate_wire::peer::{Millis, Time};
