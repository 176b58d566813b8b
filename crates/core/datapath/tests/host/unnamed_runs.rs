//! Release 0.4.0 may leave the table of a run without a name, if its guest is older than the hypervisor's hook.

use std::sync::atomic::Ordering::Relaxed;

use meshgate_model::ObjectRef;
use meshgate_schema::{Message, Schema};

use crate::{patience::talking, world::*};

/// Enough of a record in the rollback guard to erase its run's name.
#[derive(Schema)]
struct Record {
    #[schema(13)]
    table: Option<Table>,
    #[schema(unknown)]
    unknown: meshgate_schema::Unknown,
}

#[derive(Schema)]
struct Table {
    #[schema(1)]
    run: u64,
    #[schema(3)]
    device: Option<std::num::NonZeroU32>,
    #[schema(4)]
    is_attached: bool,
    #[schema(unknown)]
    unknown: meshgate_schema::Unknown,
}

/// Host 0 starts on such a table for its first port.
fn erase_name(world: &mut World, vm: ObjectRef) {
    world.replace_process_unreported(vm);
    world.hosts[0].kill();
    let guard = world.hosts[0].files.guard.clone();
    let block = &guard[128..192];
    let copy = &block[1 + 31 * (block[0].load(Relaxed) as usize - 1)..][..31];
    let bytes = Vec::from_iter(copy.iter().flat_map(|it| it.load(Relaxed).to_le_bytes()));
    let mut record = Record::decode(&bytes[1..][..bytes[0].into()]).unwrap();
    let table = record.table.as_mut().unwrap();
    (table.run, table.is_attached) = (0, true);
    table.device = world.hosts[0].hypervisor.sender(vm).map(|it| it.device);
    let encoded = record.encode();
    let bytes = [&[encoded.len() as u8][..], &encoded, &[0; 7]].concat();
    for (word, bytes) in copy.iter().zip(bytes.as_chunks().0) {
        word.store(u64::from_le_bytes(*bytes), Relaxed);
    }
    world.restart(0, Disk::Kept);
}

#[test]
fn a_guest_without_a_name_keeps_its_connections_through_a_restart_and_a_move() {
    let (mut world, vm, all) = talking();
    erase_name(&mut world, vm);
    assert!(all.iter().all(|it| world.works(it)));
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.revert(vm, 1);
    world.send_rarp(vm);
    assert!(all.iter().all(|it| world.works(it)));
}

#[test]
fn a_table_without_a_name_is_not_taken_for_that_of_a_later_visit() {
    let (mut world, vm, all) = talking();
    erase_name(&mut world, vm);
    for host in [0, 1] {
        world.hosts[host].kill();
    }
    for host in [1, 0, 2] {
        world.move_to(vm, host);
    }
    world.hosts[0].hypervisor = Default::default();
    world.restart(0, Disk::Kept);
    world.wait(2_000);
    assert!(!world.works(&all[0]));
}
