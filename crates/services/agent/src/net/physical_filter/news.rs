//! Waits for the kernel's news of some devices, of their addresses, and of what is put on top of them.

use std::{
    io,
    time::{Duration, Instant},
};

use netlink_packet_core::{NetlinkMessage, NetlinkPayload};
use netlink_packet_route::{RouteNetlinkMessage as Message, link::LinkAttribute};
use netlink_sys::{Socket, SocketAddr, protocols::NETLINK_ROUTE};
use rustix::event::{PollFd, PollFlags, poll};

/// `RTMGRP_LINK`, `RTMGRP_IPV4_IFADDR` and `RTMGRP_IPV6_IFADDR`, from `linux/rtnetlink.h`.
const GROUPS: u32 = 0x1 | 0x10 | 0x100;

pub(super) struct News(Socket);

impl News {
    pub fn follow() -> io::Result<Self> {
        let mut socket = Socket::new(NETLINK_ROUTE)?;
        socket.bind(&SocketAddr::new(0, GROUPS))?;
        socket.set_non_blocking(true)?;
        Ok(Self(socket))
    }

    /// Returns after `limit` at the latest. A host has thousands of other devices, whose news it passes over.
    pub fn wait(&self, is_followed: impl Fn(u32) -> bool, limit: Duration) {
        let (start, mut has_news) = (Instant::now(), false);
        while let Some(left) = limit.checked_sub(start.elapsed()) {
            match self.0.recv_from_full() {
                Ok((datagram, _)) => has_news |= concerns(&datagram, &is_followed),
                // Some were lost.
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return,
                Err(_) if has_news => return,
                Err(_) => {
                    let mut socket = [PollFd::new(&self.0, PollFlags::IN)];
                    _ = poll(&mut socket, left.try_into().ok().as_ref());
                }
            }
        }
    }
}

fn concerns(datagram: &[u8], is_followed: impl Fn(u32) -> bool) -> bool {
    let Ok(message) = NetlinkMessage::<Message>::deserialize(datagram) else { return true };
    let NetlinkPayload::InnerMessage(message) = message.payload else { return true };
    match message {
        Message::NewAddress(it) | Message::DelAddress(it) => is_followed(it.header.index),
        Message::NewLink(it) | Message::DelLink(it) => {
            let is_related = |it: &_| matches!(*it, LinkAttribute::Controller(other) | LinkAttribute::Link(other) if is_followed(other));
            is_followed(it.header.index) || it.attributes.iter().any(is_related)
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use meshgate_sys::tun::index;

    use super::*;
    use crate::net::taps::tests::{enter_namespace, ip};

    #[test]
    fn a_change_above_a_followed_device_ends_the_wait_and_another_devices_does_not() {
        if !enter_namespace("news") {
            return;
        }
        let (news, own) = (News::follow().unwrap(), index("probe").unwrap());
        let ends_early = |change, limit| {
            let start = Instant::now();
            assert!(ip(change));
            news.wait(|it| it == own, limit);
            start.elapsed() < limit
        };
        assert!(!ends_early("link add br0 type bridge", Duration::from_millis(100)));
        for change in [
            "link add upper link probe type macvlan",
            "link delete upper",
            "address add 192.0.2.1/24 dev probe",
            "link set probe master br0",
        ] {
            assert!(ends_early(change, Duration::from_secs(120)), "{change}");
        }
    }
}
