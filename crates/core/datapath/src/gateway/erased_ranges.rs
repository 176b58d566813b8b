//! Tells the store whose NAT ports a restore has given to another VM, or taken away with their address.
//!
//! A host gets back by itself the ports that are free. Its word takes none from another VM, since it may
//! have been cut off. A gateway's does: no range or address changes hands until every gateway has
//! confirmed its release. It speaks only in the first half of the ports' rest, while no gateway carries the
//! other VM's packets on them.
//!
//! It asks for an address only once every other enrolled gateway has shown that it knows of no epoch in between. Another
//! tenant may have had the address in one, and the restored store would not know.
//!
//! It does not speak for an unused spare against a VM that the restore has brought back. An earlier restore
//! may have removed that VM while its guest ran on, and its host then still has connections on those ports.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use meshgate_model::{
    Epoch, Generation, HostId, NAT_BLOCK_PORTS, ObjectRef, PortRun, RangeNeed, RangeRequest, Trust,
};
use meshgate_wire::packet::protocol;

use super::{
    Gateway, GatewaySink,
    claims::{Claim, ClaimKind, Endpoint},
    peering::PeerReport,
    recovery::millis,
};
use crate::{
    tables::v4,
    time::{Millis, Time},
};

/// In each step it looks at so many ranges, and sends so many requests at most.
const STEP: Millis = Millis(100);
const LOOKS_PER_STEP: usize = 2_048;
const REQUESTS_PER_STEP: usize = 16;

#[derive(Debug, Default)]
pub(super) struct ErasedRanges {
    /// The ranges from just before the restore, until their VMs are seen to have them again.
    /// Only unused spares are marked as spares.
    held: VecDeque<(Claim, ObjectRef)>,
    /// The VMs that had any.
    holders: BTreeSet<ObjectRef>,
    epoch: Epoch,
    next_step: Time,
    until: Time,
}

impl ErasedRanges {
    pub fn new(mut held: Vec<(Claim, ObjectRef)>, epoch: Epoch, now: Time, until: Time) -> Self {
        held.retain(|(claim, _)| claim.kind == ClaimKind::Range);
        held.sort_unstable();
        let holders = held.iter().map(|&(_, port)| port).collect();
        Self { held: held.into(), holders, epoch, next_step: now + STEP, until }
    }

    pub fn due(&self) -> Option<Duration> {
        (!self.held.is_empty()).then(|| Duration::from_millis(self.next_step.0))
    }
}

impl Gateway {
    pub(super) fn ask_for_erased_ranges(&mut self, now: Duration, sink: &mut impl GatewaySink) {
        let mut erased = std::mem::take(&mut self.config.hold_down.erased);
        // One that has since been deleted cannot say so, and may have served the other VM.
        let earlier = self.config.hold_down.earlier_gateways();
        let may_ask = !self.config.hold_down.is_undated()
            || self.all_others_say(earlier, now, |it| it.is_rest_early);
        let (_, before) = self.config.hold_down.restore();
        let has_missed_no_epoch =
            self.all_others_say(&[], now, |&PeerReport { restore: (_, it), .. }| {
                it.trust > Trust::Empty && it.position.epoch <= before.position.epoch
            });
        let now = millis(now);
        if now >= erased.until {
            return;
        }
        erased.next_step = now + STEP;
        let mut requests = 0;
        for _ in 0..erased.held.len().min(LOOKS_PER_STEP) {
            let Some((claim, port)) = erased.held.pop_front() else { break };
            let seen =
                self.config.keys(port.tenant).map(|(_, version)| version).unwrap_or_default();
            let is_restored = seen.epoch() == erased.epoch && self.in_service();
            let is_same = |it: &Claim| {
                (it.address, it.first, it.last) == (claim.address, claim.first, claim.last)
            };
            if is_restored && self.config.port(port).is_none_or(|it| it.claims.iter().any(is_same))
            {
                continue;
            }
            erased.held.push_back((claim, port));
            if is_restored
                && may_ask
                && self.needs_word(claim, port, &erased.holders, has_missed_no_epoch)
            {
                let Claim { address, first, last, router, .. } = claim;
                sink.ask_ranges(RangeRequest {
                    port,
                    generation: Generation::NONE,
                    seen,
                    need: RangeNeed::Grow { ports: 0 },
                    router: Some(router),
                    in_use: Some(PortRun { address, first, last }),
                });
                requests += 1;
            }
            if requests == REQUESTS_PER_STEP {
                break;
            }
        }
        self.config.hold_down.erased = erased;
    }

    /// Whether each that is enrolled, and each of `more`, has the same restore and says so.
    fn all_others_say(
        &self,
        more: &[HostId],
        now: Duration,
        says: impl Fn(&PeerReport) -> bool,
    ) -> bool {
        let (epoch, _) = self.config.hold_down.restore();
        let all = self.config.gateways.keys().chain(more);
        all.filter(|&&id| Some(id) != self.id()).all(|&id| {
            let report = self.peering.report_of(id, now);
            report.is_some_and(|it| it.restore.0 == epoch && says(it))
        })
    }

    /// Whether another VM of the tenant has some of these ports, or no VM has any on their address and it may ask for that.
    fn needs_word(
        &self,
        claim: Claim,
        port: ObjectRef,
        holders: &BTreeSet<ObjectRef>,
        may_take_address: bool,
    ) -> bool {
        let Some(address) = v4(claim.address) else { return false };
        let (claims, protocol) = (&self.config.claims, protocol::TCP);
        let mut owners = (claim.first..=claim.last)
            .step_by(NAT_BLOCK_PORTS.into())
            .filter_map(|port| claims.owner(Endpoint { address, protocol, port }));
        let is_neighbours = |(other, owner): (Claim, ObjectRef)| {
            other.kind == ClaimKind::Range && owner.tenant == port.tenant && owner != port
        };
        let has_come_back = |it: (Claim, ObjectRef)| is_neighbours(it) && !holders.contains(&it.1);
        self.config.hold_down.check_claim(claim, port).is_ok()
            && !(claim.is_spare && owners.clone().any(has_come_back))
            && (may_take_address && claims.first_on(address).is_none() || owners.any(is_neighbours))
    }
}
