//! How a host that hears no relay learns that a move away has been called off.
//!
//! The new host's pull has frozen the port, and only a later binding ends that. So while the guest's process is still
//! here, the host asks other agents for one. The port's table stays frozen until the guest speaks, as after any fall back.

use meshgate_model::{Binding, Generation};

use crate::{
    ports::effects::{Context, Effect},
    time::{Millis, Time},
};

/// The process of a guest that has left ends sooner, and a relay is quicker.
const FIRST_QUESTION: Millis = Millis(2_000);
const REPEAT: Millis = Millis(1_000);

#[derive(Debug, Default)]
pub struct Rollback {
    ask_at: Time,
}

impl Rollback {
    /// For a port whose guest is attached, and that has not been bound here since then.
    pub fn poll(&mut self, away_since: Time, cx: &mut Context) {
        let Some((own, _)) = frozen_binding(cx) else { return };
        let now = cx.host.now;
        self.ask_at = self.ask_at.max(away_since + FIRST_QUESTION);
        if now >= self.ask_at {
            self.ask_at = now + REPEAT;
            cx.emit(Effect::AskStay(own.generation));
        }
        cx.emit(Effect::WakeAt(self.ask_at));
    }

    /// The port has stayed here `until` that generation. Returns whether that has ended its freeze.
    pub fn hear(until: Generation, cx: &mut Context) -> bool {
        let Some((own, _)) = frozen_binding(cx).filter(|(_, to)| to.generation < until) else {
            return false;
        };
        cx.update_ownership(|it| it.successor = None);
        cx.emit(Effect::FollowRollback(Binding { generation: until, ..own }));
        true
    }
}

/// The port's binding on this host and the one that it is frozen for, if its config shows no other than the first.
fn frozen_binding(cx: &Context) -> Option<(Binding, Binding)> {
    let own = cx.ownership();
    let binding = cx.config?.binding.filter(|it| it.generation == own.holds && cx.is_me(it.host));
    binding.zip(own.frozen_for())
}
