//! Datagrams from other agents. Those of one read are decrypted without the lock, and large ones are joined into bursts.

use std::time::Duration;

use meshgate_sys::udp::Received;
use meshgate_wire::{
    offload::{Burst, Framing},
    packet::ecn,
    tunnel::{HEADER_BYTES, Sealed, has_same_key, is_followed_by, open_with, sender_of},
};
use smallvec::SmallVec;

use super::{
    dispatch::Dispatcher,
    packet::{Packet, Packets, Pieces},
};
use crate::{
    access::Access,
    net::Source,
    role::{Origin, Role},
    worker::Worker,
};

/// A shorter datagram gains nothing by being part of a burst.
const MIN_BURST_DATAGRAM_BYTES: usize = 200;

/// So many are decrypted before the first of them is decided. That holds the longest burst.
const BATCH_DATAGRAMS: usize = 64;

/// They were read just after `began`.
#[inline]
pub(super) fn take_all<'a, R: Role>(
    datagrams: impl Iterator<Item = Received<'a>>,
    (source, began): (Source, Duration),
    dispatcher: &mut Dispatcher,
    access: &mut Access<R>,
) {
    let (mut datagrams, mut batch) = (datagrams.peekable(), Vec::new());
    while let Some(mut datagram) = datagrams.next() {
        dispatcher.tunnel_bytes += datagram.bytes.len() as u64;
        if source == Source::ControlSocket {
            dispatcher.take_control(packet(&mut datagram, began), access);
            continue;
        }
        let next = datagrams.peek();
        let may_join = next.is_some_and(|next| may_join(&datagram, next));
        let has_company = may_join || next.is_some() && access.takes_batches();
        // A mark goes into the frame, so that must be decrypted here.
        if batch.is_empty() && !has_company && !datagram.is_congested {
            dispatcher.take(packet(&mut datagram, began), access);
            continue;
        }
        batch.reserve(BATCH_DATAGRAMS.saturating_sub(batch.len()));
        batch.push(datagram);
        if !has_company || !may_join && batch.len() >= BATCH_DATAGRAMS {
            take_batch(&mut batch, began, dispatcher, access);
            batch.clear();
        }
    }
}

#[inline]
fn may_join(datagram: &Received, next: &Received) -> bool {
    datagram.bytes.len() >= MIN_BURST_DATAGRAM_BYTES
        && next.from == datagram.from
        && is_followed_by(datagram.bytes, next.bytes)
}

#[inline(never)]
fn take_batch<R: Role>(
    batch: &mut [Received],
    began: Duration,
    dispatcher: &mut Dispatcher,
    access: &mut Access<R>,
) {
    let is_run = |datagram: &Received, next: &Received| {
        next.from == datagram.from && has_same_key(datagram.bytes, next.bytes)
    };
    let keys = access.with(|Worker { role, .. }, _| {
        let key_for = |run: &mut [Received]| role.key_for(&Sealed::parse(run[0].bytes).ok()?);
        SmallVec::<[_; 16]>::from_iter(batch.chunk_by_mut(is_run).map(key_for))
    });
    let mut singles = Packets::new();
    for (run, key) in batch.chunk_by_mut(is_run).zip(keys) {
        let open = |it: &mut Received| open_with(key.as_ref()?, it.bytes).ok();
        let authentic = run.iter_mut().map_while(open).count();
        let (mut decrypted, others) = run.split_at_mut(authentic);
        for marked in decrypted.iter_mut().filter(|it| it.is_congested) {
            ecn::mark(&mut marked.bytes[HEADER_BYTES..]);
        }
        while let Some((head, rest)) = decrypted.split_first_mut() {
            let burst = join(head, rest);
            let head = Packet { is_decrypted: true, ..packet(head, began) };
            let followers;
            (followers, decrypted) =
                rest.split_at_mut(burst.map_or(0, |it| it.tail().segments.into()));
            if let Some(burst) = burst {
                dispatcher.take_all(&mut singles, access);
                take_burst((head, &burst, followers), began, dispatcher, access);
            } else {
                singles.push(head);
            }
        }
        singles.extend(others.iter_mut().map(|it| packet(it, began)));
    }
    dispatcher.take_all(&mut singles, access);
}

/// The burst that a decrypted datagram makes with the first of those after it.
#[inline]
fn join(head: &Received, rest: &[Received]) -> Option<Burst> {
    rest.first().filter(|next| may_join(head, next))?;
    let pairs = std::iter::once(head).chain(rest).zip(rest);
    let followers = pairs.take_while(|(datagram, next)| may_join(datagram, next));
    let frames = followers.map(|(_, it)| &it.bytes[HEADER_BYTES..]);
    Burst::join(&head.bytes[HEADER_BYTES..], frames, Framing::Ethernet)
}

/// The tail shares its head's proof if it passes the replay window too.
fn take_burst<R: Role>(
    (head, burst, tail): (Packet, &Burst, &mut [Received]),
    began: Duration,
    dispatcher: &mut Dispatcher,
    access: &mut Access<R>,
) {
    let data = Pieces::from_iter(tail.iter().map(|it| &it.bytes[HEADER_BYTES + burst.data_at()..]));
    let mut head = Packet { tail: None, ..head };
    dispatcher.take_if(&mut head, access, |head, datapath, turn| {
        let is_authentic = head.authenticate(datapath, turn);
        let accept = |it| datapath.role.accept_tail(&it, burst.tail().segments);
        if is_authentic && Sealed::parse(head.bytes).is_ok_and(accept) {
            head.tail = Some((burst, &data));
        }
        is_authentic
    });
    if head.tail.is_some() {
        return;
    }
    drop(data);
    for datagram in tail {
        dispatcher.take(Packet { is_decrypted: true, ..packet(datagram, began) }, access);
    }
}

fn packet<'a>(
    Received { from, bytes, waited, .. }: &'a mut Received,
    began: Duration,
) -> Packet<'a> {
    Packet::new(Origin::Tunnel(sender_of(bytes, *from)), bytes, began.saturating_sub(*waited))
}
