//! The end that begins each exchange, and sends again what gets no answer.
//!
//! ```text
//! Syn > SynAck,  Request > Reply,  Fin > LastAck       a short one; its reply carries a FIN
//!                Request > Reply                       UDP, and each turn of a standing one
//! ```

use std::{mem, net::SocketAddrV4};

use meshgate_workload::Protocol;
use rand::Rng;

use super::{
    Shard,
    connection::{Connection, Message, Role, Slot, WINDOW},
    guest::State,
    timers::Timer,
};
use crate::{
    call::{Call, GIVE_UP, NEVER, SECOND, Span, TRANSMISSIONS, Time},
    oracle::{Attempt, Wait},
    packet::{Purpose, RST, Segment, Turn},
};

/// How long a single probe waits for its answer.
const PROBE_TIMEOUT: Time = 2 * SECOND;

impl Shard {
    /// A connection that has a port but has sent nothing. `None` if the caller has no port left,
    /// or does not run here.
    pub(super) fn dial(
        &mut self,
        call: Call,
        role: Role,
        purpose: Purpose,
        scheduled: Time,
    ) -> Option<Connection> {
        if self.guests.is_moving(call.caller) {
            return None;
        }
        let port = self.connections.free_port(&call, &mut self.random);
        self.oracle.stats.work.out_of_ports += u64::from(port.is_none());
        let local = SocketAddrV4::new(self.world.address(call.caller), port?);
        self.oracle.dialled(&call, local.port(), scheduled);
        Some(Connection::new(call, role, purpose, local, scheduled))
    }

    pub(super) fn open(&mut self, connection: Option<Connection>) -> Option<Slot> {
        let slot = self.connections.insert(connection?)?;
        self.begin_exchange(slot, self.connections[slot].scheduled);
        Some(slot)
    }

    pub(super) fn begin_exchange(&mut self, slot: Slot, scheduled: Time) {
        let connection = &mut self.connections[slot];
        connection.take_new_ticket();
        connection.scheduled = scheduled;
        let turn = match connection.last_answer {
            None => connection.first_turn(),
            Some(_) if connection.role == Role::Push => Turn::Push,
            Some(_) => Turn::Request,
        };
        self.vouch(slot);
        self.ask_for(slot, turn, 0);
    }

    pub(super) fn vouch(&mut self, slot: Slot) {
        let connection = &mut self.connections[slot];
        connection.vouched = self.oracle.facts.vouches(&connection.call, self.now);
    }

    fn ask_for(&mut self, slot: Slot, turn: Turn, window: u16) {
        self.await_answer(slot, turn, window);
        self.transmit_turn(slot);
    }

    /// Sends the next frame, after an answer.
    fn go_on(&mut self, slot: Slot, turn: Turn, window: u16) {
        self.connections[slot].rounds = 0;
        self.ask_for(slot, turn, window);
    }

    fn await_answer(&mut self, slot: Slot, turn: Turn, window: u16) {
        let connection = &mut self.connections[slot];
        (connection.turn, connection.window, connection.got) = (Some(turn), window, 0);
        (connection.asked, connection.transmissions) = (self.now, 1);
        let is_probe = connection.role.is_probe();
        self.wake_at(slot, self.now + if is_probe { PROBE_TIMEOUT } else { TRANSMISSIONS[1] });
    }

    pub(super) fn transmit_turn(&mut self, slot: Slot) {
        if let Role::Spot(kind) = self.connections[slot].role {
            return self.send_spot_check(slot, kind);
        }
        let Connection { turn: Some(turn), window, purpose, gateway, .. } = self.connections[slot]
        else {
            return;
        };
        let [request, _] = Message::pair(&self.world, purpose);
        let parts = if turn == Turn::Request { request.window(window) } else { window..window + 1 };
        for part in parts {
            self.send_by(self.connections[slot].segment(turn, part, request), gateway);
        }
    }

    /// Most deadlines only move later, so the timer is left to fire and be set again then.
    pub(super) fn wake_at(&mut self, slot: Slot, due: Time) {
        let connection = &mut self.connections[slot];
        connection.due = due;
        if due < connection.armed {
            connection.armed = due;
            if due == self.now + TRANSMISSIONS[1] {
                self.timers.set_first_timeout(due, slot);
            } else {
                self.timers.set(due, Timer::Connection(slot));
            }
        }
    }

    pub(super) fn on_connection_timer(&mut self, slot: Slot, armed: Time) {
        let connection = &mut self.connections[slot];
        if connection.armed != armed {
            return;
        }
        connection.armed = NEVER;
        match (connection.due, connection.turn) {
            (due, _) if due > self.now => self.wake_at(slot, due),
            (due, None) => self.begin_exchange(slot, due),
            (_, Some(turn)) => self.retransmit(slot, turn),
        }
    }

    fn retransmit(&mut self, slot: Slot, turn: Turn) {
        let connection = &mut self.connections[slot];
        let state = self.guests.state(connection.owner());
        let is_moot =
            self.now > self.world.end_at && !self.oracle.facts.will_allow(&connection.call);
        if usize::from(connection.transmissions) == TRANSMISSIONS.len()
            || connection.role.is_probe()
            || state == State::Off
            || is_moot
        {
            return self.give_up(slot, turn);
        }
        connection.retried.get_or_insert(turn);
        if connection.role == Role::Offered {
            self.pace.note(self.now - connection.asked);
        }
        connection.transmissions += 1;
        let next = TRANSMISSIONS.get(usize::from(connection.transmissions)).unwrap_or(&GIVE_UP);
        let due = connection.asked + next;
        self.wake_at(slot, due);
        self.vouch(slot);
        self.transmit_turn(slot);
    }

    fn give_up(&mut self, slot: Slot, turn: Turn) {
        if self.is_only_delayed(slot) {
            self.connections[slot].rounds += 1;
            self.vouch(slot);
            return self.ask_again(slot, turn);
        }
        self.report(slot, turn, false);
        if self.outlives_fault(slot) {
            let connection = &mut self.connections[slot];
            // Those tries have been judged with the exchange that they belong to.
            (connection.rounds, connection.retried) = (connection.rounds + 1, None);
            return self.begin_exchange(slot, self.now);
        }
        match self.connections[slot].role {
            Role::Standing(stream) => self.timers.set(self.now, Timer::Standing(stream)),
            Role::MoveProbe(prober) => self.lose_connection(prober),
            Role::Spot(_) => return self.end_spot_check(slot, false),
            _ => {}
        }
        self.connections.remove(slot);
    }

    /// Starts another round of transmissions, and keeps the parts of the answer that have come.
    fn ask_again(&mut self, slot: Slot, turn: Turn) {
        let Connection { window, got, .. } = self.connections[slot];
        self.ask_for(slot, turn, window);
        self.connections[slot].got = got;
    }

    /// Every fault ends with the run, so one more round after that is enough.
    fn may_try_longer(&self, slot: Slot) -> bool {
        let connection = &self.connections[slot];
        let is_kept = matches!(
            connection.role,
            Role::Offered | Role::Standing(_) | Role::Push | Role::MoveProbe(_)
        );
        // A UDP flow would time out meanwhile.
        let is_kept =
            is_kept && (connection.role, connection.call.protocol) != (Role::Push, Protocol::Udp);
        is_kept
            && connection.asked < self.world.end_at
            && usize::from(connection.transmissions) == TRANSMISSIONS.len()
    }

    /// A new connection is tried for as long as a pause or packet loss holds it up.
    fn is_only_delayed(&self, slot: Slot) -> bool {
        let connection = &self.connections[slot];
        let life = Span::new(connection.scheduled, self.now);
        connection.last_answer.is_none()
            && self.may_try_longer(slot)
            && self.oracle.facts.is_only_delayed(&connection.call, life, connection.tries())
    }

    /// An established connection is tried again after a fault that lasts longer than a guest's
    /// timeout. Otherwise nobody would see whether the fault had broken it for good.
    fn outlives_fault(&self, slot: Slot) -> bool {
        let connection @ &Connection { ref call, last_answer, asked, .. } = &self.connections[slot];
        let (facts, until, tries) = (&self.oracle.facts, self.now, connection.tries().count);
        self.may_try_longer(slot)
            && last_answer.is_some_and(|from| {
                facts.must_outlive(call, Span::new(from, until), Span::new(asked, until), tries)
            })
    }

    /// Ends a connection without waiting for the other end, so that no host keeps it.
    pub(super) fn reset(&mut self, slot: Slot) {
        let connection = &self.connections[slot];
        if connection.call.protocol == Protocol::Tcp {
            self.send_by(connection.segment(Turn::Reset, 0, Message::EMPTY), connection.gateway);
        }
        self.connections.remove(slot);
    }

    /// `placement` is the receiving VM's own, when the answer reached it.
    pub(super) fn on_answer(&mut self, answer: &Segment, placement: u8) {
        let mark = &answer.mark;
        let Some(slot) = self.connections.waiting_for(mark) else { return };
        let connection = &mut self.connections[slot];
        if (answer.source, answer.is_ipv6) != (connection.remote, connection.call.is_ipv6) {
            return self.oracle.wrong_peer(answer, self.now);
        }
        if mem::take(&mut connection.is_reset) {
            self.oracle.wrong_reset(&connection.call, connection.caller_port, self.now);
        }
        if mark.turn == Turn::OldAck {
            return self.on_old_ack(slot, answer);
        }
        if connection.call.is_snat() {
            connection.seen.get_or_insert(SocketAddrV4::new(mark.address, mark.seen_port));
        }
        let Some(turn) = connection.turn else { return };
        if connection.role == Role::Offered {
            self.pace.note(self.now - connection.asked);
        }
        if (turn, mark.turn) == (Turn::Syn, Turn::SynAck) {
            (connection.sent, connection.received) =
                (connection.sent.wrapping_add(1), answer.sequence.wrapping_add(1));
        }
        match (connection.role, turn, mark.turn) {
            (Role::Probe { prober, attempt, control }, ..) => {
                self.reset(slot);
                self.on_probe_answer(prober, attempt, control);
            }
            (Role::Cold(probe), ..) => {
                self.reset(slot);
                self.cold.answered(probe);
            }
            (Role::First(reach), ..) => {
                self.reset(slot);
                self.on_first_answer(mark.caller, reach);
            }
            (Role::Spot(_), ..) => self.on_spot_answer(slot, mark.part),
            (Role::Control(probe), ..) => {
                self.reset(slot);
                self.cold.control_answered(probe, self.now);
            }
            (_, Turn::Syn, Turn::SynAck) => self.go_on(slot, Turn::Request, 0),
            (_, Turn::Request, Turn::MoreRequest) if mark.part == connection.window + WINDOW => {
                self.go_on(slot, Turn::Request, mark.part);
            }
            (role, Turn::Request | Turn::MoreReply, Turn::Reply) => {
                self.on_reply(slot, turn, mark.part);
                if let Role::MoveProbe(prober) = role {
                    self.on_move_probe_answer(prober, mark.placement, placement);
                }
            }
            (_, Turn::Fin, Turn::LastAck) | (_, Turn::Push, Turn::PushAck) => {
                self.report(slot, turn, true);
                self.connections.remove(slot);
            }
            _ => {}
        }
    }

    /// As Linux does in SYN_SENT: it resets the old connection, and sends its SYN again without
    /// waiting for the timer, unless that has fired before. Linux waits two ticks in between.
    fn on_old_ack(&mut self, slot: Slot, ack: &Segment) {
        let connection = &mut self.connections[slot];
        if connection.turn != Some(Turn::Syn) {
            return;
        }
        let reset = connection.segment(Turn::Reset, 0, Message::EMPTY);
        let is_first =
            !mem::replace(&mut connection.met_time_wait, true) && connection.retried.is_none();
        self.send(Segment { sequence: ack.acknowledged, flags: RST, ..reset });
        if is_first {
            self.transmit_turn(slot);
        }
    }

    fn on_reply(&mut self, slot: Slot, turn: Turn, part: u16) {
        let connection = &mut self.connections[slot];
        let [request, reply] = Message::pair(&self.world, connection.purpose);
        connection.replied.get_or_insert(self.now);
        if turn == Turn::Request {
            (connection.turn, connection.window) = (Some(Turn::MoreReply), 0);
        }
        let window = reply.window(connection.window);
        if !window.contains(&part) || !reply.collect(&mut connection.got, part) {
            return;
        }
        if window.end < reply.parts() {
            return self.go_on(slot, Turn::MoreReply, window.end);
        }
        let closes =
            (connection.purpose, connection.call.protocol) == (Purpose::Short, Protocol::Tcp);
        connection.sent = connection.sent.wrapping_add(request.bytes);
        connection.received = connection.received.wrapping_add(reply.bytes + u32::from(closes));
        if closes { self.go_on(slot, Turn::Fin, 0) } else { self.end_exchange(slot) }
    }

    fn end_exchange(&mut self, slot: Slot) {
        self.report(slot, Turn::Request, true);
        let connection = &mut self.connections[slot];
        let is_first = connection.last_answer.replace(self.now).is_none();
        (connection.turn, connection.rounds, connection.retried) = (None, 0, None);
        if let Role::Held(change) = connection.role {
            return if is_first {
                self.wake_at(slot, self.cut_by(change))
            } else {
                self.reset(slot)
            };
        }
        let interval = ((self.world.plan.spec.traffic.standing_interval_ms * 1e3) as Time).max(1);
        let next = match connection.purpose {
            Purpose::Short => return self.connections.remove(slot),
            // Standing connections all open within a few seconds. A random offset keeps them from
            // sending in step afterwards.
            Purpose::Standing if is_first => self.now + self.random.random_range(1..=interval),
            Purpose::Standing => {
                let missed = (self.now - connection.scheduled) / interval;
                connection.scheduled + (missed + 1) * interval
            }
            _ => NEVER,
        };
        self.wake_at(slot, if next < self.world.end_at { next } else { NEVER });
    }

    /// Tells the oracle how an exchange ended.
    fn report(&mut self, slot: Slot, turn: Turn, answered: bool) {
        let Connection { call, role, caller_port, asked, replied, retried, met_time_wait, .. } =
            self.connections[slot];
        let (span, tries) =
            (Span::new(self.connections[slot].scheduled, self.now), self.connections[slot].tries());
        match (role, self.connections[slot].last_answer) {
            _ if role == Role::Denied || role.is_probe() => {}
            (_, None) => {
                let (failed, offered) = ((!answered).then_some(turn), role == Role::Offered);
                let attempt = Attempt {
                    call,
                    caller_port,
                    span,
                    replied,
                    retried,
                    met_time_wait,
                    failed,
                    tries,
                    offered,
                };
                self.oracle.attempted(attempt);
            }
            (_, Some(last_answer)) => {
                let standing = !matches!(role, Role::MoveProbe(_));
                let tries = tries.count - u32::from(answered);
                let wait = Wait {
                    call,
                    caller_port,
                    span,
                    last_answer,
                    asked,
                    turn,
                    answered,
                    retried: retried.is_some(),
                    tries,
                    standing,
                };
                self.oracle.waited(wait);
            }
        }
    }
}
