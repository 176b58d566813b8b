//! What a gateway's agent does with what it learns from the other gateways, and from a restore.

use meshgate_model::Trust;
use meshgate_sync::{
    follow::log::{self, Replay, RollbackGuard},
    timing::Now,
};
use meshgate_wire::stream::{FromAgent, Update};

use super::{Agent, Io, Role};

const INTERVAL: Now = Now::from_millis(100);

impl Agent {
    pub(super) fn consult_peers(&mut self, io: &mut Io) {
        let (on_disk, trust) = (self.copier.copy.durable(self.follower.revision()), self.trust());
        let Role::Gateway(gateway) = &mut self.role else { return };
        if self.peers_due.take_if(|due| *due <= io.now).is_none() {
            return;
        }
        self.peers_due = Some(io.now + INTERVAL);
        let findings = gateway.findings(on_disk, io.now);
        self.outputs(io).tell_relay(FromAgent::OnEveryDisk(findings.on_every_disk));
        if findings.is_vouched_for && trust < Trust::Vouched {
            let (batch, mut disk) = (self.follower.vouch(), self.disk.borrow_mut());
            log::put_record(&mut disk.log, &batch);
            disk.log_guard.iter_mut().for_each(|guard| guard.vouch(&batch));
            (self.log_end.bytes, self.log_end.revision) = (disk.log.len(), batch.revision);
            self.copier.copy.logged(self.log_end);
            self.role.set_trust(self.follower.trust());
        }
        self.save_note();
        self.show_service(io);
    }

    pub(super) fn save_note(&mut self) {
        if let Role::Gateway(gateway) = &mut self.role
            && let Some(note) = gateway.take_unsaved_note()
        {
            self.disk.borrow_mut().restore_note = note;
        }
    }

    /// Gives a rebooted gateway its config from before a restore, and returns what must follow the
    /// present config. It is out of service meanwhile, so the checks are shown neither.
    pub(super) fn recall(
        &mut self,
        log: &[u8],
        guard: RollbackGuard,
        io: &mut Io,
    ) -> Vec<Update<'static>> {
        let mut out = self.outputs(io);
        let Role::Gateway(gateway) = &mut self.role else { return Vec::new() };
        let before = Replay::read(log, guard).ok().and_then(|replay| replay.before_restore());
        let Some((before, leaves)) = before else { return Vec::new() };
        for update in before.batches.iter().flat_map(|batch| &batch.updates) {
            gateway.apply(update, out.io.now, &mut out);
        }
        gateway.set_trust_before_restore(before.follower.trust());
        leaves
    }
}
