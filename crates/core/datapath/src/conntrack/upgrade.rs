//! Takes over the records of release 0.2.0, and the flows that it was sure of.

use meshgate_model::Generation;
use meshgate_schema::Schema;

use super::{FlowTable, NatTable, Ownership, Parent, Past, PortIndex, Stay};
use crate::time::Time;

/// The part of that release's record that today's lacks.
#[derive(Default, Schema)]
#[schema(skip_unknown, reserved(1, 2, 3, 4))]
struct Doubts {
    /// The last binding and the prepared one under which it may have had the guest, and kept no record.
    #[schema(5)]
    forgotten: (Generation, Generation),
}

/// It can be killed and run again, but only the first time does it know that every record `is_old`.
pub(super) fn upgrade(flows: &mut FlowTable, is_old: bool) {
    let old = flows.guard.ownerships().filter(|(_, it)| it.stay.is_some() || is_old);
    let (aside, own): (Vec<_>, Vec<_>) =
        old.filter(|(_, it)| it.table.is_none()).partition(|(_, it)| it.is_aside);
    for (index, record) in own {
        let earlier = aside.iter().filter(|(_, it)| it.port == record.port);
        let earlier = earlier.filter_map(|(index, it)| Some((*index, it.stay?)));
        upgrade_port(flows, (index, record), earlier.max_by_key(|(_, it)| it.number));
    }
    for (index, _) in aside {
        flows.retain(index, |_| false);
        flows.guard.free(index);
    }
}

fn upgrade_port(
    flows: &mut FlowTable,
    (index, mut old): (PortIndex, Ownership),
    earlier: Option<(PortIndex, Stay)>,
) {
    old.stay = old.stay.map(|it| it.with_flows(flows.of(index, Time::ZERO)));
    let earlier = earlier.filter(|(_, it)| old.stay.is_some_and(|own| it.had_guest_of(own)));
    if let Some((from, stay)) = earlier
        && old.stay.and_then(Stay::blank_number).is_some()
    {
        // A kill while the flows are in two places must leave neither half to be trusted.
        flows.guard.write(from, &Ownership { stay: Some(stay.lost()), is_aside: true, ..old });
        flows.move_run(from, index);
        old.stay = Some(stay);
    }
    let mut new = old.upgraded();
    let (last, prepared) = flows.guard.read_as::<Doubts>(index).unwrap_or_default().forgotten;
    let forgotten = last.max(prepared);
    let is_arriving = old.stay.is_some_and(Stay::awaits_table)
        && earlier.is_none()
        && forgotten < new.holds
        && new.frozen_for().is_none();
    flows.retain(index, |it| if is_arriving { !it.belongs_to_run() } else { !it.was_doubtful() });
    if is_arriving {
        // It goes on asking as that release did, in the name of its binding.
        let lacks = Some(Parent { child: new.holds.0, ..Parent::default() });
        let past = Past { lacks, ..Past::default() };
        new.table = new.table.map(|it| NatTable { past, has_met_guest: false, ..it });
    }
    new.expects_guest |= is_arriving || old.stay.is_none() && forgotten == Generation::NONE;
    flows.guard.write(index, &new);
}
