//! A member on another subnet than the VIP, whose router does not forward.

use super::{monitors::Monitored, *};

fn set_router(site: &mut Site, up: bool) {
    site.world.edit(|cloud| cloud.router(ROUTER).up = up);
}

/// That of the second member's subnet.
fn set_interface(site: &mut Site, up: bool) {
    let network = site.world.cloud.read(site.members[1].1).network;
    site.world.edit(|cloud| {
        for object in cloud.objects(TenantId(1)).values_mut() {
            if let Object::Port(port) = object
                && port.router.is_some()
                && port.network == network
            {
                port.up = up;
            }
        }
    });
}

#[test]
fn a_balancer_passes_no_router_or_interface_that_is_down() {
    for (set, keeps_source) in
        [set_router, set_interface].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut site = Site::new(keeps_source, 2);
        let client = site.world.vm(HOSTS - 1, "10.0.0.5");
        site.edit_member(0, |it| it.weight = 0);
        let open = [TCP, UDP].map(|it| site.world.connect(client, VIP, it).unwrap());
        set(&mut site, false);
        assert!(open.iter().all(|it| !site.world.client_speaks(it)));
        assert!([TCP, UDP].iter().all(|&it| site.world.connect(client, VIP, it).is_none()));
        assert!(site.world.connect(Party::Outside, PUBLIC, TCP).is_none());
        set(&mut site, true);
        assert!(site.world.connect(client, VIP, TCP).is_some());
    }
}

#[test]
fn a_monitor_leaves_the_connections_to_the_members_on_the_vips_side_of_such_a_router() {
    let mut it = Monitored::new(2, []);
    let client = it.site.world.vm(HOSTS - 1, "10.0.0.5");
    set_router(&mut it.site, false);
    it.wait(5_000);
    for _ in 0..20 {
        let connection = it.site.world.connect(client, VIP, TCP);
        assert_eq!(connection.map(|it| it.server), Some(it.site.members[0].1.into()));
    }
}
