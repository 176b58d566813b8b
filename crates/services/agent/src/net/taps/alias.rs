//! The runs of guests that are network namespaces.
//!
//! No hypervisor reports those. Their run's name is the device's alias, so it lasts as long as the
//! device does, and goes with it to another host. A device without one proves no boot, because a running
//! namespace may be given a new device.

use meshgate_model::{Run, Start};

use crate::runs::Name;

const OURS: &str = "meshgate:";
const BOOTED: &str = "meshgate: booted";
const RUN: &str = "meshgate: run ";

/// The run on a device that has this alias, and the alias that it must have before a frame passes.
pub(super) fn run_of(alias: &str, host: &str) -> (Run, String) {
    let named = alias.strip_prefix(RUN).and_then(|it| it.parse::<Name>().ok());
    let (name, start) = match named {
        Some(own) if own.host == host => (own, Start::Unknown),
        Some(last) => (Name::after(Some(&last), host), Start::From(last.for_datapath())),
        None if alias == BOOTED => (Name::first(host), Start::Booted),
        None if alias.starts_with(OURS) => (Name::after(None, host), Start::Unknown),
        None => (Name::after(None, host), Start::Unreported),
    };
    (Run { name: name.for_datapath(), start }, format!("{RUN}{name}"))
}

#[cfg(test)]
mod tests {
    use meshgate_model::Life;

    use super::*;

    #[test]
    fn a_new_device_boots_once_and_carries_its_name_to_the_next_host() {
        let (booted, alias) = run_of(BOOTED, "a");
        assert_eq!(booted.start, Start::Booted);
        assert_eq!(run_of(&alias, "a"), (Run { start: Start::Unknown, ..booted }, alias.clone()));
        let (moved, _) = run_of(&alias, "b");
        assert_eq!((moved.start, moved.name.life), (Start::From(booted.name), booted.name.life));
    }

    #[test]
    fn an_alias_of_ours_without_a_name_is_no_boot() {
        for alias in ["meshgate: unknown", "meshgate: guest 7 has arrived", "meshgate: run x"] {
            let (run, _) = run_of(alias, "a");
            assert_eq!((run.start, run.name.life), (Start::Unknown, Life::UNNAMED), "{alias}");
        }
    }

    #[test]
    fn a_device_without_an_alias_of_ours_may_be_of_any_life() {
        for alias in ["", "uplink"] {
            let (run, _) = run_of(alias, "a");
            assert_eq!((run.start, run.name.life), (Start::Unreported, Life::UNNAMED));
        }
    }
}
