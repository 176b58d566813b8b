//! Faults that a test injects through the admin socket.

use meshgate_wire::admin::{Answer, Counters, Query};

use crate::{control::RelayClient, worker::Workers};

/// Loses a share of the datagrams that are sent to other agents.
#[derive(Default)]
pub struct PacketLoss {
    share: f64,
    lost: u64,
}

impl PacketLoss {
    pub fn is_on(&self) -> bool {
        self.share > 0.0
    }

    /// Draws whether the next datagram is lost, and counts it if it is.
    pub fn drop_next(&mut self) -> bool {
        let is_lost = self.is_on() && rand::random::<f64>() < self.share;
        self.lost += u64::from(is_lost);
        is_lost
    }

    pub fn report(&self, counters: &mut Counters) {
        counters.drops.insert("injected_loss".into(), self.lost);
    }
}

/// Carries out a `cut`, a `delay` or a `lose`.
pub fn inject_fault(
    query: &Query,
    is_allowed: bool,
    relay: &mut RelayClient,
    workers: &mut impl Workers,
) -> Result<Answer, String> {
    if !is_allowed {
        return Err("faults need the admin socket of an agent started with --allow-faults".into());
    }
    match *query {
        Query::Cut { on, spares_peers } => {
            relay.set_severed(on && spares_peers);
            relay.set_cut(on && !spares_peers);
            tracing::warn!(on, "fault: the control link is cut");
        }
        Query::Lose { share } if (0.0..=1.0).contains(&share) => {
            workers.inspect(move |_, tunnel| tunnel.loss.share = share);
            tracing::warn!(share, "fault: datagrams are lost");
        }
        Query::Delay { ms } if ms.is_none_or(|[least, most]| least <= most) => {
            workers
                .inspect(move |_, tunnel| tunnel.slow_link.set(ms))
                .map_err(|error| format!("cannot delay datagrams: {error}"))?;
            tracing::warn!(?ms, "fault: datagrams are delayed");
        }
        Query::Delay { .. } => return Err("ms must be the least delay, and then the most".into()),
        _ => return Err("share must be from 0 to 1".into()),
    }
    Ok(Answer::Done)
}
