//! All members answer from one address, so their fragments need identifications of their own.

use std::collections::{BTreeMap, BTreeSet};

use super::{PUBLIC, Site, VIP};
use crate::world::*;

#[test]
fn no_two_members_answer_with_one_identification() {
    let Site { mut world, client, .. } = Site::new(true, 3);
    for (client, to) in [(client.into(), VIP), (Party::Outside, PUBLIC)] {
        let mut senders = BTreeMap::new();
        for _ in 0..30 {
            let Connection { server, response, .. } = world.connect(client, to, UDP).unwrap();
            let answer = Packet { may_split: true, ..response.with_data([7; 1_500]) };
            answer.pieces(800).iter().for_each(|piece| world.inject(server, piece));
            world.settle();
            let at = if client == Party::Outside { 4 } else { 18 };
            let numbers =
                BTreeSet::from_iter(world.arrived.iter().map(|it| [it.2[at], it.2[at + 1]]));
            assert_eq!((numbers.len(), world.arrival().unwrap().1.data), (1, answer.data));
            assert_eq!(*senders.entry(numbers).or_insert(server), server);
        }
        assert!(senders.len() >= 3);
    }
}
