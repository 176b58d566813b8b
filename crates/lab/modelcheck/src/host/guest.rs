//! What a host learns from the port's device, after `ports/guest.rs`.

use super::{Context, DeviceId, Guest, Host, Silence, Stay, stay::Knowledge};
use crate::{Rule, store::Generation};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Attachment {
    pub device: Option<DeviceId>,
    is_marked: bool,
    /// A relay has confirmed the config since the agent attached to it.
    pub is_confirmed: bool,
    /// Its next frame may show that the guest has just booted.
    may_show_boot: bool,
    /// It has, under this binding, unless a RARP follows.
    boot_under: Option<Generation>,
}

impl Attachment {
    pub fn is_past_boot(&self) -> bool {
        !self.may_show_boot && self.boot_under.is_none()
    }

    pub fn cancel_boot(&mut self) {
        self.boot_under = None;
    }

    /// A boot counts only for the binding under which the guest sent its first frame.
    pub fn check_boot(&mut self, stay: Stay, cx: &Context) {
        let is_due = stay.guest == Guest::Seen && cx.setup.has(Rule::BootOfOneBinding);
        self.boot_under.take_if(|&mut under| is_due && under != stay.generation);
    }

    /// The guest may be running on another host, and if it falls back to this device, no RARP says so.
    pub fn forget_boot(&mut self) {
        self.may_show_boot = false;
        self.cancel_boot();
    }
}

impl Host {
    pub fn attach(&mut self, device: DeviceId, (is_unused, is_marked): (bool, bool), cx: &Context) {
        self.attachment = Attachment {
            device: Some(device),
            is_marked,
            may_show_boot: is_unused,
            ..Attachment::default()
        };
        self.meet_guest(if is_unused { Guest::Awaited } else { Guest::Seen }, cx);
    }

    /// A stay that has not met its guest meets the device that the agent already has.
    pub fn meet_attached(&mut self, cx: &Context) {
        let Attachment { device, may_show_boot, .. } = self.attachment;
        if device.is_some() && self.own.stay.is_some_and(|stay| stay.guest == Guest::Unseen) {
            self.meet_guest(if may_show_boot { Guest::Awaited } else { Guest::Seen }, cx);
        }
    }

    /// Whether a confirmation would spare the guest's arrival an unplaced stay.
    pub fn awaits_guest_on_device(&self, cx: &Context) -> bool {
        let Attachment { device, is_confirmed, .. } = self.attachment;
        let has_device = self.bound(cx).is_some_and(|stay| stay.device.is_some());
        device.is_some() && !is_confirmed && !has_device
    }

    /// Any frame from the device.
    pub fn on_frame(&mut self, cx: &Context) {
        if let Some(to) = self.incoming(cx).filter(|to| self.own.fence() < to.generation) {
            self.begin_stay(to.generation, cx);
            self.reconcile(Silence::Short, cx);
        }
        if std::mem::take(&mut self.attachment.may_show_boot) {
            let here = cx.config.binding_on(cx.me).map(|it| it.generation);
            self.attachment.boot_under = here.filter(|&it| it >= self.own.fence());
        }
        if let Some(stay) = self.meet_guest(Guest::Seen, cx) {
            let has_bypass = cx.config.bypasses(Generation::NONE, cx.me).next().is_some();
            let is_unfenced = stay.is_unfenced && stay.latest_binding.is_none();
            stay.is_old &= stay.is_meeting_timed || !(is_unfenced && has_bypass);
            (stay.epoch, stay.is_meeting_timed) = (cx.config.epoch, true);
        }
    }

    /// Whether a frame from the device that it has would change anything.
    pub fn awaits_frame(&self, cx: &Context) -> bool {
        let may_meet =
            self.own.stay.is_some() && self.own.frozen_for().is_none() && !self.own.has_orphan();
        self.attachment.may_show_boot
            || self.is_orphan_bound(cx)
            || self.incoming(cx).is_some_and(|to| self.own.fence() < to.generation)
            || may_meet && self.attachment.device.is_some_and(|device| !self.has_met(device, cx))
    }

    /// Whether another frame from that device would tell it nothing.
    pub fn has_met(&self, device: DeviceId, cx: &Context) -> bool {
        let met = (true, Some(device), cx.config.epoch);
        self.attachment.device == Some(device)
            && !self.attachment.may_show_boot
            && self
                .own
                .stay
                .is_some_and(|stay| (stay.is_meeting_timed, stay.device, stay.epoch) == met)
    }

    pub fn may_prove_boot(&self, cx: &Context) -> bool {
        self.attachment.boot_under.is_some()
            && self.active(cx).is_some_and(|it| it.guest == Guest::Seen)
    }

    /// No RARP has followed the first frame.
    pub fn prove_boot(&mut self) {
        self.attachment.cancel_boot();
        if let Some(stay) = &mut self.own.stay {
            self.own.aside.iter().rev().for_each(|earlier| stay.import(earlier.table));
            stay.knowledge = stay.knowledge.with(Knowledge::BOOTED);
        }
    }

    /// Returns the stay that the guest is now in.
    fn meet_guest(&mut self, guest: Guest, cx: &Context) -> Option<&mut Stay> {
        self.adopt_orphan(cx);
        let stay =
            self.own.stay.filter(|_| self.own.frozen_for().is_none() && !self.own.has_orphan())?;
        let device = self.attachment.device;
        let is_other = device != stay.device && cx.setup.has(Rule::NewDevice);
        let is_new = match stay.guest {
            Guest::Unseen => true,
            Guest::Awaited if stay.device.is_none() => {
                let is_known = self.attachment.is_confirmed || self.unrecorded(cx).is_some();
                device.is_some() && !is_known && cx.setup.has(Rule::FirstDevice)
            }
            Guest::Awaited | Guest::Seen => is_other,
        };
        if is_new {
            let Stay { generation, has_served, .. } = stay;
            let has_kept_device = stay.guest == Guest::Unseen && self.attachment.is_marked;
            let (is_unplaced, new) = (true, Stay::default());
            self.own
                .replace(Stay { generation, has_served, is_unplaced, has_kept_device, ..new }, cx);
            self.restart_walk();
        }
        if guest == Guest::Seen && self.own.stay?.is_provisional(cx) {
            self.restart_walk();
            self.own.stay.as_mut()?.doubt(cx);
        }
        let stay = self.own.stay.as_mut()?;
        let has_arrived = stay.guest != Guest::Seen && guest == Guest::Seen;
        stay.is_old &=
            !has_arrived || stay.has_earlier_wait || !cx.setup.has(Rule::WaitFromArrival);
        if has_arrived {
            (stay.met_at, stay.is_meeting_timed) = (cx.time, false);
        }
        (stay.device, stay.guest) = (device, guest);
        Some(stay)
    }
}
