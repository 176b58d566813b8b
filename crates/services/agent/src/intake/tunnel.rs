//! Datagrams from other agents. Consecutive large ones are decrypted without the lock, and joined into bursts.

use std::time::Duration;

use meshgate_sys::udp::Received;
use meshgate_wire::{
    offload::{Burst, Framing},
    tunnel::{HEADER_BYTES, Sealed, is_followed_by, sender_of},
};

use super::{
    dispatch::Dispatcher,
    packet::{Packet, Pieces},
};
use crate::{
    access::Access,
    net::Source,
    role::{Origin, Role},
    worker::Worker,
};

/// A shorter datagram is decrypted sooner than its key is fetched.
const MIN_RUN_DATAGRAM_BYTES: usize = 200;

/// They were read just after `began`.
#[inline]
pub(super) fn take_all<'a, R: Role>(
    datagrams: impl Iterator<Item = Received<'a>>,
    (source, began): (Source, Duration),
    dispatcher: &mut Dispatcher,
    access: &mut Access<R>,
) {
    let (mut datagrams, mut run, mut bytes) = (datagrams.peekable(), Vec::new(), 0);
    while let Some(mut datagram) = datagrams.next() {
        bytes += datagram.bytes.len();
        let follows =
            |it: &Received| it.from == datagram.from && is_followed_by(datagram.bytes, it.bytes);
        if source == Source::ControlSocket {
            dispatcher.take_at_once(packet(&mut datagram, began), access);
        } else if datagram.bytes.len() >= MIN_RUN_DATAGRAM_BYTES
            && datagrams.peek().is_some_and(follows)
        {
            run.reserve(Pieces::default().capacity().saturating_sub(run.len()));
            run.push(datagram);
        } else if run.is_empty() {
            dispatcher.take(packet(&mut datagram, began), access);
        } else {
            run.push(datagram);
            take_run(&mut run, began, dispatcher, access);
            run.clear();
        }
    }
    dispatcher.tunnel_bytes += bytes as u64;
}

/// Their headers differ only in the sequence.
#[inline(never)]
fn take_run<R: Role>(
    run: &mut [Received],
    began: Duration,
    dispatcher: &mut Dispatcher,
    access: &mut Access<R>,
) {
    let (first, queue) = (packet(&mut run[0], began), dispatcher.queue());
    let key = Sealed::parse(first.bytes).ok().and_then(|sealed| {
        // What will find no room is not worth decrypting.
        let key = access.with(|Worker { role, .. }, _| {
            role.key_for(&sealed).filter(|_| queue.is_empty() || queue.has_room(first.owner(role)))
        });
        Some((sealed, key?))
    });
    let authentic = key.map_or(0, |(sealed, key)| {
        run.iter_mut().map_while(|it| sealed.open(&key, it.bytes).ok()).count()
    });
    let (mut decrypted, others) = run.split_at_mut(authentic);
    while let Some((head, rest)) = decrypted.split_first_mut() {
        let frames = rest.iter().map(|it| &it.bytes[HEADER_BYTES..]);
        let burst = Burst::join(&head.bytes[HEADER_BYTES..], frames, Framing::Ethernet);
        let (head, tail) =
            (Packet { is_decrypted: true, ..packet(head, began) }, burst.map(|it| it.tail()));
        let followers;
        (followers, decrypted) = rest.split_at_mut(tail.map_or(0, |it| it.segments.into()));
        match burst {
            Some(burst) => take_burst((head, &burst, followers), began, dispatcher, access),
            None => dispatcher.take(head, access),
        }
    }
    others.iter_mut().for_each(|it| dispatcher.take(packet(it, began), access));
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
