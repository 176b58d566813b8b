//! A VM's NAT ranges through restores, and behind several routers.

use meshgate_model::{Epoch, Version};

use crate::world::*;

#[test]
fn connections_on_a_range_that_a_restore_erased_go_on() {
    for is_down in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let backup = world.cloud.read(vm).clone();
        let all = [TCP, UDP].map(|it| [(); 200].map(|()| world.connect(vm, SERVER, it).unwrap()));
        if is_down {
            world.hosts[0].kill();
        }
        world.edit(|cloud| {
            *cloud.port(vm) = backup;
            cloud.tenants.get_mut(&vm.tenant).unwrap().0 = Version::new(Epoch(8), 0);
        });
        if is_down {
            world.restart(0, Disk::Kept);
        }
        world.wait(1_000);
        assert!(all.iter().flatten().all(|it| world.works(it)), "down: {is_down}");
    }
}
