//! One agent's log against one write, version 5, which was acknowledged at second 10.

use super::*;

const TENANT: TenantId = TenantId(7);
const NEVER: Micros = Micros::MAX;

fn at(second: u64, to: u64) -> ApplyRecord {
    ApplyRecord::Applied {
        tenant: TENANT,
        from: Version::ZERO,
        to: Version(to),
        unix_us: second * SECOND,
    }
}

fn restart(second: u64) -> ApplyRecord {
    ApplyRecord::Started { disk_accepted: true, unix_us: second * SECOND }
}

fn down(from: u64, to: u64, lost_disk: bool) -> Downtime {
    Downtime { victims: Vec::new(), span: (from * SECOND, to * SECOND), lost_disk, is_cut: false }
}

#[derive(Default)]
struct Case {
    needed_by: Option<HostIx>,
    outages: Vec<Span>,
    downtime: Vec<Downtime>,
}

impl Case {
    /// The apply time, and the counts of `applied_late` and `out_of_order`.
    fn of(&self, log: &[ApplyRecord]) -> (Option<Micros>, u64, u64) {
        let ack = Ack {
            tenant: TENANT,
            version: Version(5),
            at: 10 * SECOND,
            needed_by: self.needed_by,
            timed: None,
        };
        let ending = Ending { acks: vec![ack], outages: self.outages.clone() };
        let mut checker = Checker::new(&ending, 60 * SECOND, 1);
        checker.check(0, "host-0", log, &self.downtime.iter().collect::<Vec<_>>(), |unix| unix);
        let found = checker.finish();
        (
            found.by_ack.get(&0).map(|applied| applied.took),
            found.late.count,
            found.out_of_order.count,
        )
    }
}

#[test]
fn a_holder_has_three_seconds() {
    let case = Case::default();
    assert_eq!(case.of(&[at(0, 4), at(13, 6)]), (Some(3 * SECOND), 0, 0));
    assert_eq!(case.of(&[at(0, 4), at(14, 6)]), (Some(4 * SECOND), 1, 0));
    assert_eq!(case.of(&[at(0, 4)]), (Some(NEVER), 1, 0));
    assert_eq!(case.of(&[at(0, 4), at(20, 0)]), (Some(10 * SECOND), 1, 0));
}

#[test]
fn a_host_without_the_tenant_owes_nothing_unless_the_write_put_a_vm_there() {
    assert_eq!(Case::default().of(&[at(0, 4), at(9, 0), at(30, 8)]), (None, 0, 0));
    let needed = Case { needed_by: Some(0), ..Case::default() };
    assert_eq!(needed.of(&[at(11, 5)]), (Some(SECOND), 0, 0));
    assert_eq!(needed.of(&[]), (Some(NEVER), 1, 0));
}

#[test]
fn the_clock_stops_once_for_overlapping_faults() {
    let outages = vec![(15 * SECOND, 25 * SECOND)];
    let case = Case { outages, downtime: vec![down(11, 20, false)], ..Case::default() };
    assert_eq!(case.of(&[at(0, 4), at(27, 5)]), (Some(0), 0, 0));
    assert_eq!(case.of(&[at(0, 4), at(28, 5)]), (Some(0), 1, 0));
}

#[test]
fn a_host_that_is_cut_off_from_the_relays_has_three_seconds_too() {
    let cut = Downtime { is_cut: true, ..down(8, 30, false) };
    let case = Case { downtime: vec![cut], ..Case::default() };
    assert_eq!(case.of(&[at(0, 4), at(13, 5)]).1, 0);
    assert_eq!(case.of(&[at(0, 4), at(14, 5)]).1, 1);
}

#[test]
fn a_version_may_go_back_only_with_the_disk() {
    let log = [at(0, 4), at(11, 5), restart(30), at(30, 4), at(31, 5)];
    assert_eq!(Case { downtime: vec![down(29, 30, false)], ..Case::default() }.of(&log).2, 1);
    assert_eq!(
        Case { downtime: vec![down(29, 30, true)], ..Case::default() }.of(&log),
        (Some(SECOND), 0, 0)
    );
}
