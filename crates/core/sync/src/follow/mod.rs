//! An agent's side: [`Follower`] keeps versions in order, [`log`] keeps them across a restart
//! and [`LogCopy`] across a reboot, and [`RelaySelector`] picks the relay.

mod attempts;
mod copy;
mod detour;
mod devices;
mod floors;
mod follower;
mod held_ids;
mod last_resort;
pub mod log;
mod parts;
mod probes;
mod rivals;
mod selector;
mod starved;
mod zones;

pub use copy::{LogCopy, LogEnd, Step};
pub use detour::{CARRY_AFTER, Detour, Dial};
pub use devices::DeviceReport;
pub use floors::{Floors, GRACE};
pub use follower::{Follower, Rejected};
pub use parts::Parts;
pub use rivals::{Offer, Rivals, ends_race};
pub use selector::{Action, Reason, RelaySelector};
