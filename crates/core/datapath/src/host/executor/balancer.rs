//! Lends [`Balancer`] and [`Cuts`] their [`Context`], and carries out what they ask for.

use meshgate_model::ObjectRef;
use meshgate_wire::{packet::Ip, stream::Update};

use super::Executor;
use crate::{
    Sink,
    conntrack::{Flow, NatKind},
    host::{
        balancer::{self, Balancer},
        commit::FlowUpdate,
        context::Context,
        cuts::Cuts,
        meters::ListenerEvent,
    },
};

impl Executor {
    pub fn with_balancer<T>(
        &mut self,
        sink: &mut dyn Sink,
        act: impl FnOnce(&mut Balancer, &mut Context) -> T,
    ) -> T {
        self.lend(sink, |balancer, _, cx| act(balancer, cx))
    }

    #[inline(never)]
    fn lend<T>(
        &mut self,
        sink: &mut dyn Sink,
        act: impl FnOnce(&mut Balancer, &mut Cuts, &mut Context) -> T,
    ) -> T {
        let Self { config, ports, flows, fragments, nonces, now, waking, .. } = self;
        let (keys, effects) = (&self.output.endpoint.keys, &mut Vec::new());
        let mut cx = Context {
            config,
            ports,
            flows,
            fragments,
            keys,
            nonces,
            now: *now,
            waking: *waking,
            effects,
        };
        let result = act(&mut self.balancer, &mut self.cuts, &mut cx);
        self.apply_side_effects(effects, sink);
        result
    }

    /// Call it after each update.
    pub(super) fn follow_balancers(&mut self, update: &Update<'_>, sink: &mut dyn Sink) {
        self.lend(sink, |balancer, cuts, cx| {
            cuts.review(update.tenant, cx);
            balancer.follow(update, cx);
        });
    }

    pub(super) fn run_cuts(&mut self, sink: &mut dyn Sink) {
        self.lend(sink, |_, cuts, cx| cuts.judge_members(cx));
        for _ in 0..self.cuts.restores_due(&self.flows, self.now) {
            if !self.lend(sink, |balancer, cuts, cx| cuts.restore_next(&balancer.limits, cx)) {
                break;
            }
        }
    }

    #[inline(always)]
    pub(super) fn begin_awaited(&mut self, sink: &mut dyn Sink) {
        if let Some(event) = self.balancer.take_awaited() {
            self.with_balancer(sink, |it, cx| it.handle(event, cx));
        }
    }

    pub(super) fn check_http(&mut self, check: meshgate_wire::proxy::Check, sink: &mut dyn Sink) {
        let (member, number) = (check.member, check.number);
        match sink.check_http(check) {
            Ok(()) => self.with_balancer(sink, |it, cx| it.monitors.note_sent(member, number, cx)),
            Err(reason) => self.output.stats.drops.count(reason),
        }
    }

    /// Counts a packet that a member's flow has taken, either way.
    #[inline(always)]
    pub(super) fn count_balanced(&mut self, update: &FlowUpdate, packet: &Ip<&[u8]>) {
        if let Some(flow) = update.ct_state.flow().filter(|it| it.nat == Some(NatKind::Balanced)) {
            self.count_for_member(update, flow, packet.bytes().len());
        }
    }

    #[inline(never)]
    fn count_for_member(&mut self, update: &FlowUpdate, flow: &Flow, length: usize) {
        let Some(listener) = balancer::listener_of(&self.view(), update, flow) else { return };
        if update.is_new() {
            self.count_listener(listener, ListenerEvent::Opened);
        }
        let tail = self.output.admission.tail();
        self.count_listener(listener, ListenerEvent::Packet(update.side, length, tail));
    }

    pub(super) fn count_listener(&mut self, listener: ObjectRef, event: ListenerEvent) {
        self.balancer.limits.prune(&view!(self));
        self.meters.count_listener(listener, event, self.output.admission.now());
    }
}
