//! The runs of guests that are network namespaces.
//!
//! No hypervisor reports those. Their run's name is the device's alias, so it lasts as long as the
//! device does, and goes with it to another host. A device without one is a boot only on a port that is
//! known to have had no run, because a running namespace may be given a new device.

use std::num::NonZeroU32;

use meshgate_datapath::EarlierRuns;
use meshgate_model::{Run, Start};

use crate::runs::Name;

const OURS: &str = "meshgate:";
const BOOTED: &str = "meshgate: booted";
const RUN: &str = "meshgate: run ";

/// The run on a device that has this alias, and the alias that it must have before a frame passes.
pub(super) fn run_of(alias: &str, earlier: EarlierRuns, host: &str) -> (Run, String) {
    let named = alias.strip_prefix(RUN).and_then(|it| it.parse::<Name>().ok());
    let (name, start) = match (named, earlier) {
        (Some(own), _) if own.host == host => (own, Start::Unknown),
        (Some(last), _) => (Name::after(Some(&last), host), Start::From(last.for_datapath())),
        _ if alias == BOOTED => (Name::first(host), Start::Booted),
        _ if alias.starts_with(OURS) => (Name::after(None, host), Start::Unknown),
        (None, EarlierRuns::None) => (Name::first(host), Start::Booted),
        // A guest that has booted after all is not harmed by the last run's table.
        (None, EarlierRuns::Here(last)) => (Name::in_life(last.life, host), Start::From(last)),
        (None, EarlierRuns::Unknown) => (Name::after(None, host), Start::Unknown),
    };
    (Run { name: name.for_datapath(), start }, format!("{RUN}{name}"))
}

/// Whether an agent of release 0.2.0, which takes no reports, has served this opening of a device.
pub(super) fn is_served_by_earlier_release(alias: &str, device: NonZeroU32) -> bool {
    alias == format!("{OURS} guest {device} has arrived")
}

#[cfg(test)]
mod tests {
    use meshgate_model::Life;

    use super::*;

    #[test]
    fn a_new_device_boots_once_and_carries_its_name_to_the_next_host() {
        let (booted, alias) = run_of("", EarlierRuns::None, "a");
        assert_eq!(booted.start, Start::Booted);
        assert_eq!(
            run_of(&alias, EarlierRuns::Unknown, "a"),
            (Run { start: Start::Unknown, ..booted }, alias.clone())
        );
        let (moved, _) = run_of(&alias, EarlierRuns::Unknown, "b");
        assert_eq!((moved.start, moved.name.life), (Start::From(booted.name), booted.name.life));
    }

    #[test]
    fn an_alias_of_ours_without_a_name_is_no_boot() {
        for alias in ["meshgate: unknown", "meshgate: guest 7 has arrived", "meshgate: run x"] {
            let (run, _) = run_of(alias, EarlierRuns::None, "a");
            assert_eq!((run.start, run.name.life), (Start::Unknown, Life::UNNAMED), "{alias}");
        }
    }

    #[test]
    fn a_new_device_of_a_port_that_has_had_a_run_is_a_boot_only_if_it_says_so() {
        let last = Name::first("a").for_datapath();
        let (here, _) = run_of("", EarlierRuns::Here(last), "a");
        assert_eq!((here.start, here.name.life), (Start::From(last), last.life));
        let (moved, _) = run_of("", EarlierRuns::Unknown, "a");
        assert_eq!((moved.start, moved.name.life), (Start::Unknown, Life::UNNAMED));
        assert_eq!(run_of(BOOTED, EarlierRuns::Unknown, "a").0.start, Start::Booted);
    }
}
