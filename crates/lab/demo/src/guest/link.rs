//! A guest's network card: an agent's datagram socket, as a smoltcp device.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::time::UNIX_EPOCH;

use meshgate_model::Life;
use meshgate_wire::vm::{Announcement, VmRun, VmStart};
use smoltcp::phy::{Device, DeviceCapabilities, Medium, RxToken, TxToken};
use smoltcp::time::Instant;
use smoltcp::wire::{EthernetFrame, EthernetProtocol};
use uuid::Uuid;

/// Small enough for any tunnel.
const MTU: usize = 1300;

/// The queues between a socket and a TCP stack.
pub(super) struct Link {
    /// Where frames go. Frames are taken from any agent.
    pub agent: SocketAddr,
    /// What an agent echoes once it sends this guest's frames here.
    attach: Vec<u8>,
    /// `None` outside the cloud.
    run: Option<Run>,
    /// The last agent to echo it.
    pub attached_to: Option<SocketAddr>,
    /// How many ARP frames have come in.
    pub arp_frames: u32,
    pub outgoing: Vec<Vec<u8>>,
    incoming: VecDeque<Vec<u8>>,
    /// What precedes each frame in its datagram.
    tag: Vec<u8>,
    medium: Medium,
}

/// The VM's present run.
struct Run {
    number: NonZeroU32,
    life: Life,
    host: String,
}

impl Run {
    fn next_number(&self) -> NonZeroU32 {
        self.number.checked_add(1).unwrap_or(NonZeroU32::MIN)
    }
}

impl Link {
    pub fn of_vm(port: Uuid, host: &str, agent: SocketAddr) -> Self {
        let tag = port.as_bytes().to_vec();
        // An earlier process may have had the same port.
        let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let number = NonZeroU32::MIN | time as u32;
        let run = Some(Run { number, life: Life::draw(time), host: host.to_owned() });
        Self { run, ..Self::new(agent, tag.clone(), tag, Medium::Ethernet) }
    }

    /// The datagram that makes that agent send this guest's frames here. It reports a VM's boot on its
    /// own host, and its move to any other, so it must be answered before the VM's first frame there.
    pub fn attach_to(&self, agent: SocketAddr) -> Vec<u8> {
        let mut datagram = self.attach.clone();
        if let Some(run) = &self.run {
            let (number, start) = match agent == self.agent {
                true => (run.number, VmStart::Booted),
                false => (run.next_number(), VmStart::From(run.number, &run.host)),
            };
            VmRun { number, life: run.life, start }.write(&mut datagram);
        }
        datagram
    }

    pub fn move_to(&mut self, host: &str, agent: SocketAddr) {
        self.agent = agent;
        if let Some(run) = &mut self.run {
            (run.number, run.host) = (run.next_number(), host.to_owned());
        }
    }

    pub fn of_outside(address: Ipv4Addr, gateway: SocketAddr) -> Self {
        Self::new(
            gateway,
            Announcement(std::net::IpAddr::V4(address).into()).to_bytes(),
            Vec::new(),
            Medium::Ip,
        )
    }

    fn new(agent: SocketAddr, attach: Vec<u8>, tag: Vec<u8>, medium: Medium) -> Self {
        Self {
            agent,
            attach,
            run: None,
            attached_to: None,
            arp_frames: 0,
            outgoing: Vec::new(),
            incoming: VecDeque::new(),
            tag,
            medium,
        }
    }

    pub fn accept(&mut self, datagram: &[u8], from: SocketAddr) {
        if datagram == self.attach {
            self.attached_to = Some(from);
        } else if let Some(frame) = datagram.strip_prefix(self.tag.as_slice()) {
            self.incoming.push_back(frame.to_vec());
            if self.medium == Medium::Ip {
                // A gateway that has just sent something is alive.
                self.agent = from;
            } else if EthernetFrame::new_checked(frame)
                .is_ok_and(|f| f.ethertype() == EthernetProtocol::Arp)
            {
                self.arp_frames += 1;
            }
        }
    }
}

pub(super) struct Received(Vec<u8>);

pub(super) struct Sender<'a>(&'a mut Link);

impl Device for Link {
    type RxToken<'a> = Received;
    type TxToken<'a> = Sender<'a>;

    fn receive(&mut self, _: Instant) -> Option<(Received, Sender<'_>)> {
        Some((Received(self.incoming.pop_front()?), Sender(self)))
    }

    fn transmit(&mut self, _: Instant) -> Option<Sender<'_>> {
        Some(Sender(self))
    }

    fn capabilities(&self) -> DeviceCapabilities {
        let mut capabilities = DeviceCapabilities::default();
        (capabilities.medium, capabilities.max_transmission_unit) = (self.medium, MTU);
        capabilities
    }
}

impl RxToken for Received {
    fn consume<R, F: FnOnce(&[u8]) -> R>(self, read: F) -> R {
        read(&self.0)
    }
}

impl TxToken for Sender<'_> {
    fn consume<R, F: FnOnce(&mut [u8]) -> R>(self, length: usize, fill: F) -> R {
        let Self(link) = self;
        let mut datagram = link.tag.clone();
        if let Some(Run { number, life, .. }) = link.run {
            VmRun { number, life, start: VmStart::Unknown }.write(&mut datagram);
        }
        let start = datagram.len();
        datagram.resize(start + length, 0);
        let result = fill(&mut datagram[start..]);
        link.outgoing.push(datagram);
        result
    }
}
