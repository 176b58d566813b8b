//! A broadcast reaches only its sender's network, and no port twice. A call to a virtual IP reaches one
//! port of that network at most. In an audit, each reaches all that it should.

use meshgate_model::{ObjectRef, TenantId};

use super::{Verdict, require};
use crate::Coverage;

/// A tenant, and the number of one of its networks.
pub type Segment = (TenantId, u8);

#[derive(Debug)]
struct Sent {
    segment: Segment,
    /// `None` for a call to the virtual IP.
    broadcaster: Option<ObjectRef>,
    reached: Vec<ObjectRef>,
}

#[derive(Default)]
pub struct Segments {
    /// By mark.
    sent: Vec<Sent>,
    /// The marks that an audit waits for, each with a receiver.
    owed: Vec<(usize, ObjectRef)>,
}

impl Segments {
    /// Returns its mark.
    pub fn send(
        &mut self,
        segment: Segment,
        broadcaster: Option<ObjectRef>,
        owed: &[ObjectRef],
    ) -> usize {
        let mark = self.sent.len();
        self.sent.push(Sent { segment, broadcaster, reached: Vec::new() });
        self.owed.extend(owed.iter().filter(|&&it| Some(it) != broadcaster).map(|&it| (mark, it)));
        mark
    }

    /// At a port on that `network`.
    pub fn arrived(
        &mut self,
        mark: usize,
        (vm, network): (ObjectRef, u8),
        coverage: &mut Coverage,
    ) -> Verdict {
        let sent = &mut self.sent[mark];
        let is_right = sent.segment == (vm.tenant, network) && sent.broadcaster != Some(vm);
        require!(is_right, "leak", "{vm:?} got {sent:?}");
        let is_again = sent.reached.iter().any(|&it| it == vm || sent.broadcaster.is_none());
        require!(!is_again, "duplicate", "{vm:?} got {sent:?}");
        sent.reached.push(vm);
        coverage.count(if sent.broadcaster.is_some() {
            "broadcast delivered"
        } else {
            "virtual IP reached"
        });
        Ok(())
    }

    pub fn end_audit(&mut self, coverage: &mut Coverage) -> Verdict {
        for (mark, vm) in self.owed.drain(..) {
            let sent = &self.sent[mark];
            require!(sent.reached.contains(&vm), "unreachable", "{vm:?} missed {mark}: {sent:?}");
            coverage.count(if sent.broadcaster.is_some() {
                "audit: broadcasts"
            } else {
                "audit: virtual IPs"
            });
        }
        Ok(())
    }
}
