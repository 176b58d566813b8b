//! What the agent that is next in line is sent.

use meshgate_model::TenantId;
use meshgate_wire::stream::{ToAgent, put_message};

use super::{
    Fanout, StreamId, Transmit,
    queues::{Line, Priority},
    subscriber::{Backlog, put_notice},
};
use crate::timing::Now;

impl Fanout {
    /// Has an agent sent its next batch, for no tenant's sake in particular.
    pub(super) fn enqueue(&mut self, stream: StreamId, priority: Priority) {
        self.enqueue_for(TenantId::FLEET, stream, priority);
    }

    /// The same at the cost of this tenant.
    pub(super) fn enqueue_for(&mut self, tenant: TenantId, stream: StreamId, priority: Priority) {
        let Some(subscriber) = self.subscribers.get_mut(&stream) else { return };
        // It is in line already for a batch that will have everything. Until then it needs only heartbeats.
        if !subscriber.is_catching_up || priority == Priority::Turn {
            subscriber.priority = Some(subscriber.priority.map_or(priority, |it| it.min(priority)));
            self.queues.push((priority, tenant), stream);
        }
    }

    /// Has an agent that has begun to follow a tenant sent all of it.
    pub(super) fn begin_following(&mut self, stream: StreamId, id: TenantId, backlog: Backlog) {
        let Some(subscriber) = self.subscribers.get_mut(&stream) else { return };
        match subscriber.begin_load(&self.catalog, id, backlog) {
            true => self.enqueue_load(id, stream),
            false => subscriber.mark_dirty(id, backlog),
        }
    }

    /// Every tenant needs the gateways, so they do not wait for a herd of hosts.
    fn enqueue_load(&mut self, tenant: TenantId, stream: StreamId) {
        match self.gateways.contains(&stream) {
            true => self.queues.push_front((Priority::Load, tenant), stream),
            false => self.queues.push((Priority::Load, tenant), stream),
        }
    }

    /// Puts an agent that can take more again back into the lines in which it came first meanwhile.
    pub(super) fn resume(&mut self, stream: StreamId) {
        let ready = self.subscribers.get_mut(&stream).filter(|it| it.can_take_more());
        for line in ready.into_iter().flat_map(|it| std::mem::take(&mut it.deferred)) {
            self.queues.push_front(line, stream);
        }
    }

    /// Appends what tells an agent to wait, for one whose hello the shell has yet to read.
    pub fn put_notice(&self, now: Now, out: &mut Vec<u8>) {
        put_notice(self.stale_ms(now), out);
    }

    /// Appends the most urgent send to `out`. Agents that lack much are left waiting unless `joins` is set,
    /// which lets the shell limit what waits in its buffers.
    pub fn poll_send(&mut self, joins: bool, now: Now, out: &mut Vec<u8>) -> Option<Transmit> {
        if let Some((stream, reason)) = self.refused.pop() {
            put_message(out, &ToAgent::Refused(&reason));
            return Some(Transmit::Last(stream));
        }
        let start = out.len();
        loop {
            let has_room = self.storm.has_room(now);
            let (line, stream) = self.queues.pop(|priority| match priority {
                Priority::Storm => has_room,
                Priority::Join | Priority::Load => joins,
                _ => true,
            })?;
            self.serve(line, stream, now, out);
            if out.len() > start {
                let compared = std::mem::take(&mut self.step.compared_bytes);
                self.queues.charge(line, out.len() - start + compared);
                return Some(Transmit::To(stream));
            }
        }
    }

    fn serve(&mut self, line: Line, stream: StreamId, now: Now, out: &mut Vec<u8>) {
        let ((priority, tenant), stale_ms) = (line, self.stale_ms(now));
        let Some(subscriber) = self.subscribers.get_mut(&stream) else { return };
        let is_load = priority == Priority::Load && subscriber.is_loading(tenant);
        let goes_on =
            subscriber.is_catching_up && matches!(priority, Priority::Join | Priority::Load);
        // It may have been served in another line since it joined this one.
        if subscriber.priority.is_none() && !is_load && !goes_on {
            return;
        }
        if !subscriber.can_take_more() {
            subscriber.deferred.insert(line);
            return;
        }
        self.step.clear();
        if is_load {
            let ended = subscriber.step_load(&self.catalog, tenant, &mut self.step);
            subscriber.updates.put_parts(&mut self.step, out);
            let Some(backlog) = ended else { return self.queues.push_front(line, stream) };
            // The wait was the relay's doing, and is not held against the agent.
            subscriber.mark_dirty(tenant, Backlog { due: now, ..backlog });
            self.step.clear();
        } else if priority == Priority::Storm {
            self.storm.take(stream, now);
        } else if priority != Priority::Prompt && !goes_on && subscriber.lacks_storm() {
            return self.queues.push((Priority::Storm, tenant), stream);
        }
        let wanted = subscriber.priority.take();
        if subscriber.awaits_load() || subscriber.is_catching_up && !goes_on {
            subscriber.is_catching_up = true;
            if wanted.is_some() {
                subscriber.write_notice(stale_ms, now, out);
            }
        } else if subscriber.is_held || subscriber.step(&self.catalog, &mut self.step) {
            let can_wait = wanted >= Some(Priority::Prompt) && !self.gateways.contains(&stream);
            let freshness = (self.fresh_at, stale_ms);
            subscriber.write_batch(&self.catalog, freshness, can_wait, now, &mut self.step, out);
        } else {
            subscriber.updates.put_parts(&mut self.step, out);
            subscriber.is_catching_up = true;
            // One that carries no packets yet must not hold up those that have come from a failed relay.
            match (goes_on, subscriber.is_running) {
                (true, _) => self.queues.push_front(line, stream),
                (false, true) => self.queues.push((Priority::Join, tenant), stream),
                (false, false) => self.enqueue_load(TenantId::FLEET, stream),
            }
        }
    }
}
