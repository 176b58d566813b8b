//! The ports that are active on this host, for each wire.

use std::collections::BTreeMap;

use meshgate_model::{Mac, ObjectRef};

use crate::{
    Guest,
    tables::Wire,
    time::{Millis, Time},
};

/// A switch floods a frame to a moving guest's old host and its new one. The old host has stopped before the new one
/// begins, so the guest gets it once if the two copies are no further apart than this.
const MAX_SKEW: Millis = Millis(10);

#[derive(Default)]
pub struct Members {
    /// Each with when it joined.
    by_mac: BTreeMap<(Wire, Mac), (ObjectRef, Time)>,
    places: BTreeMap<ObjectRef, (Wire, Mac)>,
    /// The guest for which each has been announced to the switches, since it joined.
    announced: BTreeMap<ObjectRef, Guest>,
}

impl Members {
    /// Says where a port is now. Returns whether it has joined.
    pub fn set(&mut self, port: ObjectRef, place: Option<(Wire, Mac)>, now: Time) -> bool {
        if self.places.get(&port) == place.as_ref() {
            return false;
        }
        self.announced.remove(&port);
        // One update may give a MAC to its next port before it deletes the last.
        if let Some(old) =
            self.places.remove(&port).filter(|&(wire, mac)| self.with_mac(wire, mac) == Some(port))
        {
            self.by_mac.remove(&old);
        }
        let Some(place) = place else { return false };
        self.places.insert(port, place);
        self.by_mac.insert(place, (port, now));
        true
    }

    pub fn is_announced(&self, port: ObjectRef, guest: Guest) -> bool {
        self.announced.get(&port) == Some(&guest)
    }

    pub fn set_announced(&mut self, port: ObjectRef, guest: Guest) {
        self.announced.insert(port, guest);
    }

    pub fn wire_of(&self, port: ObjectRef) -> Option<Wire> {
        self.places.get(&port).map(|it| it.0)
    }

    pub fn has(&self, port: ObjectRef) -> bool {
        self.places.contains_key(&port)
    }

    pub fn with_mac(&self, wire: Wire, mac: Mac) -> Option<ObjectRef> {
        self.by_mac.get(&(wire, mac)).map(|it| it.0)
    }

    /// Those that a frame may be for: the one whose own MAC it names, or else all. One that the wire brought
    /// `age` ago is not for those that had only just joined.
    pub fn candidates(
        &self,
        (wire, mac): (Wire, Mac),
        age: Option<Millis>,
        now: Time,
    ) -> impl Iterator<Item = ObjectRef> {
        let (first, last) = if self.with_mac(wire, mac).is_some() {
            (mac, mac)
        } else {
            (Mac::default(), Mac::BROADCAST)
        };
        let members = self.by_mac.range((wire, first)..=(wire, last)).map(|it| *it.1);
        members
            .filter(move |&(_, joined)| age.is_none_or(|age| joined + MAX_SKEW + age <= now))
            .map(|it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PhysicalNetwork;

    #[test]
    fn a_port_gets_no_frame_that_its_old_host_may_have_had_however_late_it_is_read() {
        let place = (Wire { network: PhysicalNetwork::named("a"), vlan: 0 }, Mac([2; 6]));
        let (mut members, joined) = (Members::default(), Time::ZERO + Millis(1000));
        assert!(members.set(ObjectRef::default(), Some(place), joined));
        let count = |after, age| {
            members.candidates(place, Some(Millis(age)), joined + Millis(after)).count()
        };
        assert_eq!([count(5, 0), count(400, 395), count(400, 500), count(400, 380)], [0, 0, 0, 1]);
    }
}
