use super::*;

fn port(tenant: u64, id: u64) -> Place {
    let owner = ObjectRef { tenant: TenantId(tenant), id: Id(id) };
    Place { owner, way: Way::ToPort, lane: Lane::Flow(0) }
}

#[test]
fn tenants_and_then_ports_get_equal_cpu_time() {
    // Each port, with what one of its packets costs in microseconds.
    let ports =
        [(port(1, 1), 1), (port(1, 2), 30), (port(1, 3), 5), (port(2, 1), 200), (port(3, 9), 2)];
    let (mut queue, mut used) = (FairQueue::default(), [0u64; 5]);
    for (index, &(owner, _)) in ports.iter().enumerate() {
        (0..20_000).for_each(|_| queue.push(owner, index, []));
    }
    while used.iter().sum::<u64>() < 90_000 {
        queue.serve_one(|Queued { context: index, .. }| {
            used[index] += ports[index].1;
            Duration::from_micros(ports[index].1)
        });
    }
    assert_eq!(used.map(|micros| (micros + 500) / 1_000), [10, 10, 10, 30, 30]);
}

#[test]
fn a_tenant_pays_for_a_costly_packet_although_its_queue_is_then_empty() {
    let (mut queue, mut used) = (FairQueue::default(), [0, 0]);
    (0..100_000).for_each(|_| queue.push(port(2, 1), 1, []));
    while used[1] < 50_000 {
        if queue.bytes_of(port(1, 1).owner, Way::ToPort) == 0 {
            queue.push(port(1, 1), 0, []);
        }
        queue.serve_one(|Queued { context: index, .. }| {
            used[index] += [1_000, 2][index];
            Duration::from_micros([1_000, 2][index])
        });
    }
    assert!(used[0] <= used[1] + 1_000, "{used:?}");
}

#[test]
fn a_flood_from_many_ports_neither_refuses_nor_delays_a_bystander() {
    let mut queue = FairQueue::default();
    for id in 0..100 {
        while queue.has_room(port(1, id)) {
            queue.push(port(1, id), false, [0; 1_400]);
        }
    }
    assert!(queue.bytes <= MAX_BYTES / 2 + 1_500);
    assert!(queue.has_room(port(2, 1)));
    queue.push(port(2, 1), true, [0; 1_400]);
    let (mut waited, mut is_served) = (Duration::ZERO, false);
    while !is_served {
        queue.serve_one(|packet| {
            (is_served, waited) = (packet.context, waited + Duration::from_micros(10));
            Duration::from_micros(10)
        });
    }
    assert!(waited <= Duration::from_micros(60), "{waited:?}");
}

#[test]
fn each_ports_packets_keep_their_order_and_all_room_comes_back() {
    let (mut queue, mut last) = (FairQueue::default(), BTreeMap::new());
    for number in 0..1_000 {
        let owner = port(number % 3, number % 7);
        queue.push(owner, (owner.owner, number), vec![0; number as usize]);
    }
    let mut serve = |Queued { context: (owner, number), .. }| {
        assert!(last.insert(owner, number) < Some(number));
        Duration::from_micros(number)
    };
    assert_eq!((0..).take_while(|_| queue.serve_one(&mut serve)).count(), 1_000);
    assert!(queue.is_empty() && queue.tenants.current.is_none() && queue.tenants.others.is_empty());
}

fn lane(way: Way, lane: Lane) -> Place {
    Place { way, lane, ..port(1, 1) }
}

const FLOODS: [Lane; 4] = [Lane::New(6), Lane::New(17), Lane::Strangers(6), Lane::Flow(7)];

#[test]
fn a_flood_at_a_port_neither_refuses_nor_delays_its_other_flows_answers_and_messages() {
    let bystanders = [
        lane(Way::ToPort, Lane::Flow(8)),
        lane(Way::ToPort, Lane::New(1)),
        lane(Way::FromPort, Lane::Flow(7)),
        lane(Way::FromPort, Lane::New(6)),
        lane(Way::Messages, Lane::Flow(0)),
    ];
    for (flood, bystander) in FLOODS.into_iter().flat_map(|it| bystanders.map(|other| (it, other)))
    {
        let (mut queue, flood) = (FairQueue::default(), lane(Way::ToPort, flood));
        while queue.has_room(flood) {
            queue.push(flood, false, [0; 100]);
        }
        for _ in 0..64 {
            assert!(queue.has_room(bystander), "{flood:?} {bystander:?}");
            queue.push(bystander, true, [0; 1_400]);
        }
        let (mut before, mut is_served) = (0, false);
        while !is_served {
            queue.serve_one(|packet| {
                (before, is_served) = (before + 1, packet.context);
                Duration::from_micros(10)
            });
        }
        assert!(before <= 6, "{flood:?} {bystander:?}: {before}");
    }
}

#[test]
fn open_flows_and_messages_get_most_of_their_tenants_time_and_new_flows_take_none_from_another() {
    let ways = [Way::ToPort, Way::FromPort, Way::Messages].map(|way| lane(way, Lane::Flow(0)));
    for known in ways.into_iter().chain([port(1, 2)]) {
        let places = [lane(Way::ToPort, Lane::New(6)), known, port(2, 1)];
        let (mut queue, mut served) = (FairQueue::default(), [0u32; 3]);
        for (index, &place) in places.iter().enumerate() {
            (0..20_000).for_each(|_| queue.push(place, index, []));
        }
        for _ in 0..18_000 {
            queue.serve_one(|Queued { context: index, .. }| {
                served[index] += 1;
                Duration::from_micros(2)
            });
        }
        assert_eq!(served.map(|it| (it + 50) / 100), [10, 80, 90], "{known:?}");
    }
}

#[test]
fn a_flood_on_many_open_flows_leaves_room_for_a_quiet_one_and_for_the_other_way() {
    let mut queue = FairQueue::default();
    for flood in (0..20_000).map(|it| lane(Way::ToPort, Lane::Flow(it % 1_000))) {
        if queue.has_room(flood) {
            queue.push(flood, (), [0; 1_400]);
        }
    }
    assert!(queue.has_room(lane(Way::ToPort, Lane::Flow(1_000))));
    for answer in [lane(Way::FromPort, Lane::Flow(0)); 64] {
        assert!(queue.has_room(answer));
        queue.push(answer, (), [0; 1_400]);
    }
}

#[test]
fn the_questions_of_any_number_of_hosts_get_a_ninth_of_the_time_and_each_host_its_turn() {
    let mut queue = FairQueue::default();
    for host in (1..=100).chain([1; 5_000]) {
        queue.push(Place::of_question(meshgate_model::HostId(host)), Some(host), [0; 80]);
    }
    (0..8_000).for_each(|_| queue.push(lane(Way::FromPort, Lane::Flow(0)), None, [0; 80]));
    let mut askers = Vec::new();
    for _ in 0..4_500 {
        queue.serve_one(|it| {
            askers.extend(it.context);
            Duration::from_micros(10)
        });
    }
    assert!((490..=510).contains(&askers.len()), "{}", askers.len());
    assert!((2..=100).all(|it| askers.contains(&it)));
}
