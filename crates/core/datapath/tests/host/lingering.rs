//! A guest that runs on after its port was bound elsewhere, while its host forgets the handover (register-2).

use crate::{late_config::seen_as, world::*};

/// Host 0 and the gateways hear no relay. It loses its runtime folder `forgets_after` the binding, and the
/// guest sends `sends_after` that.
fn keeps_translation([forgets_after, sends_after]: [u64; 2], speaks: bool, restarts: bool) -> bool {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm, 1);
    world.wait(2_000);
    let earlier = world.connect(vm, SERVER, UDP).unwrap();
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = true);
    let disk = world.hosts[0].copy_disk();
    world.edit(|cloud| cloud.bind(vm, 1));
    world.cloud.runs_on.insert(vm, 0);
    if speaks {
        world.inject(vm, &earlier.request.bytes());
    }
    if restarts {
        world.restart(1, Disk::Kept);
    }
    world.wait(forgets_after);

    world.hosts[0].reboot_on(disk, world.now);
    world.plug(vm, 1, false);
    world.wait(sends_after);
    let request = world.packet(vm, SERVER, Kind::Udp);
    let live = seen_as(&mut world, vm, &request);

    world.gateways.iter_mut().for_each(|gateway| gateway.is_cut = false);
    world.publish();
    world.cloud.runs_on.insert(vm, 1);
    world.plug_ahead(vm, 1);
    world.send_rarp(vm);
    seen_as(&mut world, vm, &request).zip(live).is_none_or(|(seen, live)| seen == live)
}

#[test]
fn it_keeps_its_translation_however_soon_or_late_that_is() {
    let mut broken = Vec::new();
    for times in [[50, 50], [50, 500], [50, 2_000], [2_000, 2_000], [400_000, 2_000], [50, 400_000]]
    {
        for (speaks, restarts) in [(false, false), (true, false), (false, true)] {
            if !keeps_translation(times, speaks, restarts) {
                broken.push((times, speaks, restarts));
            }
        }
    }
    assert_eq!(broken, []);
}
