//! Whether bare packets failed too, where and when a violation occurred. No verdict depends on it.

use meshgate_guests::{Sighting, Sightings, Violation};
use meshgate_workload::Plan;

use super::{bare::FAILED, commonest, fleet::Fleet};
use crate::{
    clock::{millis, seconds},
    report::{LocatedViolations, Spread},
    results::merge::name_of,
};

const EXAMPLES: usize = 5;

pub(super) fn locate(plan: &Plan, fleet: &Fleet, all: &Sightings) -> Vec<LocatedViolations> {
    let gateways = fleet.those(|it| it.size.gateways > 0);
    let control = fleet.those(|it| !it.size.control.is_empty());
    let locate = |(&kind, sightings): (&Violation, &Vec<Sighting>)| {
        let mut found = LocatedViolations { kind: name_of(kind), ..LocatedViolations::default() };
        let mut at_ends = Vec::new();
        for sighting in sightings {
            let failure = |machines: &mut dyn Iterator<Item = usize>| {
                let span = (sighting.from, sighting.until);
                let trips = machines.map(|it| (fleet.machines[it].trips.slowest(span), it));
                trips.max().filter(|it| it.0 >= FAILED)
            };
            let gateways = gateways.iter().filter(|_| sighting.needs_gateway);
            let control = control.iter().filter(|_| kind == Violation::AppliedLate);
            let ends = sighting.agents.iter().filter_map(|&agent| fleet.home(agent));
            let ends = ends.chain(sighting.outside.map(|it| it as usize));
            if let Some(failure) = failure(&mut ends.clone()) {
                at_ends.push(failure);
            } else if failure(&mut gateways.chain(control).copied()).is_some() {
                found.failed_on_the_way += 1;
            } else if sighting.from > 0 && sighting.until <= plan.end_at {
                found.bare_packets_passed += 1;
                let is_full =
                    |it: usize| fleet.machines[it].was_full((sighting.from, sighting.until));
                found.cores_were_full += u64::from({ ends }.any(is_full));
                let has_room = found.unexplained.len() < EXAMPLES;
                found.unexplained.extend(has_room.then(|| describe(plan, fleet, sighting)));
            }
        }
        LocatedViolations {
            located: at_ends.len() as u64 + found.failed_on_the_way + found.bare_packets_passed,
            failed_at_an_end: at_ends.len() as u64,
            bare_ms: Spread::of(at_ends.iter().map(|it| millis(it.0))),
            machines: commonest(at_ends.iter().map(|it| it.1)),
            ..found
        }
    };
    all.0.iter().map(locate).collect()
}

fn describe(plan: &Plan, fleet: &Fleet, sighting: &Sighting) -> String {
    let place = |&agent| {
        format!("{} on machine {}", plan.host_name(agent), fleet.home(agent).unwrap_or_default())
    };
    let gateway = sighting.needs_gateway.then(|| "a gateway".to_owned());
    let server = sighting.outside.map(|it| format!("an outside server on machine {it}"));
    let places: Vec<_> = sighting.agents.iter().map(place).chain(gateway).chain(server).collect();
    let (from, until) = (seconds(sighting.from), seconds(sighting.until));
    format!("from {from:.3} to {until:.3} s: {}", places.join(", "))
}

#[cfg(test)]
mod tests {
    use meshgate_workload::{Micros, SECOND, Spec};

    use super::*;

    /// How many of one violation's path failed at an end, on the way, and nowhere.
    fn located(slow: u32, from_s: Micros, outside: Option<u16>) -> [u64; 3] {
        let plan = Plan::new(Spec::load("name = 'test'", 0.01, &[]).unwrap()).unwrap();
        let (from, outside, mut all) =
            (from_s * SECOND, outside.map(Into::into), Sightings::default());
        all.add(Violation::BrokenConnections, || Sighting {
            from,
            until: from + 3 * SECOND,
            agents: vec![2],
            outside,
            needs_gateway: outside.is_some(),
        });
        let found = &locate(&plan, &Fleet::with_slow_machine(slow), &all)[0];
        assert_eq!(found.unexplained.len() as u64, found.bare_packets_passed);
        [found.failed_at_an_end, found.failed_on_the_way, found.bare_packets_passed]
    }

    #[test]
    fn bare_packets_share_a_violation_only_on_its_path_and_at_its_time() {
        assert_eq!(located(2, 3, None), [1, 0, 0]);
        assert_eq!(located(2, 6, None), [0, 0, 1]);
        assert_eq!(located(1, 3, None), [0, 0, 1]);
        assert_eq!(located(1, 3, Some(3)), [0, 1, 0]);
        assert_eq!(located(3, 3, Some(3)), [1, 0, 0]);
    }

    #[test]
    fn a_violation_from_before_the_pings_is_not_judged() {
        assert_eq!(located(2, 0, None), [0, 0, 0]);
    }
}
