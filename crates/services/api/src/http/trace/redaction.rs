//! What a tenant sees of a trace: the decisions of its own resources, and no sign of where they run.

use meshgate_wire::{
    admin::{Trace, TraceEntry, TraceOutcome, TraceStep},
    operator::Hop,
};
use uuid::Uuid;

/// Steps about the sender's own network. Its guest sees as much, whoever owns that.
const ON_THE_LINK: [&str; 4] = ["arp", "bridge", "ndp", "replicate"];

pub fn receiver(entry: TraceEntry) -> Option<Uuid> {
    match entry {
        TraceEntry::Tunnel { destination, .. } => destination,
        TraceEntry::Member { destination, .. } => Some(destination),
        TraceEntry::Vm { .. } | TraceEntry::Outside => None,
    }
}

/// `None` for a packet from the outside that is not for the tenant.
pub fn for_tenant(hops: Vec<Hop>, is_own: impl Fn(Uuid) -> bool) -> Option<Trace> {
    let (is_inbound, mut outcome) =
        (hops.first()?.packet.entry == TraceEntry::Outside, hops.last()?.trace.outcome.clone());
    // Whether the last word was that of one of the tenant's resources.
    let (mut steps, mut has_decided) = (Vec::new(), true);
    for step in hops.into_iter().flat_map(|hop| hop.trace.steps).filter(|it| it.stage != "pass on")
    {
        if step.object.is_none_or(&is_own) || ON_THE_LINK.contains(&step.stage.as_str()) {
            // After "source", a gateway has let the packet out of the project.
            has_decided = step.stage != "source";
            steps.push(step);
        } else {
            has_decided = false;
            // Another project's router may lead back to one of the tenant's ports.
            if step.stage != "route" {
                break;
            }
        }
    }
    match &outcome {
        _ if steps
            .last()
            .is_some_and(|it| it.stage == "egress" && it.detail == TraceStep::NO_RULE) =>
        {
            outcome = TraceOutcome::Dropped { reason: "egress_denied".to_owned() }
        }

        _ if !has_decided => outcome = TraceOutcome::Passed,
        // Its explanation is about hosts and gateways.
        TraceOutcome::Dropped { reason } if reason == "unconfirmed" => {
            drop(steps.pop_if(|it| it.stage == "nat"))
        }
        TraceOutcome::Delivered { port } if is_own(*port) => {}
        TraceOutcome::Dropped { .. } | TraceOutcome::Answered => {}
        _ => outcome = TraceOutcome::Passed,
    }
    (!is_inbound || !steps.is_empty()).then_some(Trace { version: None, steps, outcome })
}
