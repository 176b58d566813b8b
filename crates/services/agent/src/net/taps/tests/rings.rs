//! A busy TAP's mapped ring. Each frame has its number in its source MAC.

use std::{net::UdpSocket, time::Instant};

use meshgate_sys::packet_ring::PacketRing;

use super::*;
use crate::net::{Device, device::Reading};

const PATIENCE: Duration = Duration::from_secs(120);

/// A virtio header's kinds of offload.
const TSO: u8 = 1;
const UFO: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shape {
    Short,
    Tagged,
    /// It may be fragmented, so only the socket can take it.
    Fragmentable,
    /// Too long for a slot.
    Burst,
    Ufo,
    /// UFO for a datagram that needs no fragments.
    Nonsense,
}

impl Shape {
    /// With its virtio header.
    fn frame(self, number: u32) -> Vec<u8> {
        let (length, protocol, offload) = match self {
            Self::Short | Self::Tagged => (60_u16, 17, None),
            Self::Fragmentable => (1_300, 17, None),
            Self::Burst => (20_000, 6, Some((TSO, 1_000_u16))),
            Self::Ufo => (3_000, 17, Some((UFO, 1_000))),
            Self::Nonsense => (200, 17, Some((UFO, 16))),
        };
        let mut frame = vec![0; 10];
        if let Some((kind, step)) = offload {
            let checksum_at = if protocol == 6 { 16 } else { 6 };
            frame = [[1, kind], [0; 2], step.to_le_bytes(), [34, 0], [checksum_at, 0]].concat();
        }
        frame.extend([2; 8].into_iter().chain(number.to_be_bytes()));
        frame.extend(&[0x81, 0, 0, 7, 8, 0][if self == Self::Tagged { 0 } else { 4 }..]);
        let start = frame.len();
        frame.extend([[0x45, 0], length.to_be_bytes(), [0; 2], [0; 2], [64, protocol]].concat());
        frame.resize(start + usize::from(length), 0x50);
        frame
    }
}

struct Bench {
    site: Site,
    hypervisor: Hypervisor,
    device: Arc<Device>,
    sent: u32,
    /// The number of the frame that is due.
    next: u32,
    losses: Reading,
}

impl Bench {
    fn new(case: &str) -> Option<Self> {
        let mut site = Site::with_tap(case)?;
        let hypervisor = site.start_hypervisor();
        site.next_guest();
        let device = site.taps.readable(0).unwrap();
        Some(Self { site, hypervisor, device, sent: 0, next: 0, losses: Reading::default() })
    }

    /// Keeps the device busy until its ring is in use.
    fn with_ring(case: &str) -> Option<Self> {
        let (mut bench, deadline) = (Self::new(case)?, Instant::now() + PATIENCE);
        while !bench.is_ring_in_use() {
            assert!(Instant::now() < deadline);
            bench.pass(&[Shape::Short; 64]);
        }
        Some(bench)
    }

    /// Whether a short frame goes past the socket.
    fn is_ring_in_use(&mut self) -> bool {
        self.send(Shape::Short);
        let socket = self.device.file.medium.files()[0];
        let has_passed = tun::is_next_inexpressible(socket).is_err();
        self.pass(&[]);
        has_passed
    }

    fn send(&mut self, shape: Shape) {
        (&self.hypervisor.1).write_all(&shape.frame(self.sent)).unwrap();
        self.sent += 1;
    }

    /// Reads all that is there, as a worker does, and gives each frame's number, length and VLAN.
    fn read(&mut self) -> Vec<(u32, usize, bool)> {
        let mut buffers = Buffers { inbox: &mut Inbox::default(), frames: &mut Frames::default() };
        let mut all = Vec::new();
        loop {
            let reading = self.device.read(&mut buffers, &mut 0).unwrap();
            let mut frames = buffers.drain().peekable();
            while let Some(frame) = frames.next() {
                let is_bare = reading.ends_bare && frames.peek().is_none();
                let bytes = &frame.bytes[if is_bare { 0 } else { 10 }..];
                let number = u32::from_be_bytes(bytes[8..12].try_into().unwrap());
                all.push((number, bytes.len(), frame.tag == Some([0x81, 0, 0, 7])));
            }
            self.losses.overflows += reading.overflows;
            self.losses.inexpressible += reading.inexpressible;
            if !reading.has_more {
                return all;
            }
        }
    }

    /// Each must come once, whole and in order, and so must the short ones that have been sent before.
    fn pass(&mut self, shapes: &[Shape]) {
        let earlier = std::iter::repeat_n(&Shape::Short, (self.sent - self.next) as usize);
        shapes.iter().for_each(|&it| self.send(it));
        let expected = (self.next..).zip(earlier.chain(shapes)).map(|(number, &shape)| {
            let is_tagged = shape == Shape::Tagged;
            (number, shape.frame(0).len() - if is_tagged { 14 } else { 10 }, is_tagged)
        });
        assert_eq!(self.read(), Vec::from_iter(expected));
        self.next = self.sent;
    }
}

fn is_signalled(poll: &mut mio::Poll) -> bool {
    let mut events = mio::Events::with_capacity(16);
    poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
    events.iter().any(|it| Source::from(it.token()) == Source::Device(0))
}

#[test]
fn frames_of_every_shape_come_once_and_in_order_before_while_and_after_a_ring_is_made() {
    use Shape::{Burst, Fragmentable, Short, Tagged, Ufo};
    let Some(mut bench) = Bench::new("ring-order") else { return };
    let mix = [Short, Fragmentable, Short, Burst, Ufo, Tagged, Ufo, Fragmentable, Burst, Short];
    let deadline = Instant::now() + PATIENCE;
    while !bench.is_ring_in_use() {
        assert!(Instant::now() < deadline);
        bench.pass(&[&mix[..], &[Short; 200]].concat());
    }
    // That is several times round the ring.
    for count in 1..50 {
        bench.pass(&[mix.repeat(count % 25), vec![Short; 5 * count]].concat());
    }
    assert_eq!((bench.losses.overflows, bench.losses.inexpressible), (0, 0));
}

#[test]
fn a_quiet_device_has_no_ring() {
    let Some(mut bench) = Bench::new("ring-quiet") else { return };
    for _ in 0..4 {
        bench.pass(&[Shape::Short; 300]);
        std::thread::sleep(Duration::from_millis(150));
    }
    assert_eq!(bench.device.file.medium.files().len(), 1);
}

#[test]
fn a_full_ring_counts_what_it_loses_and_stays_in_use() {
    let Some(mut bench) = Bench::with_ring("ring-full") else { return };
    for round in 1..=3 {
        (0..PacketRing::FRAMES + 100).for_each(|_| bench.send(Shape::Short));
        assert_eq!((bench.read().len(), bench.read().len()), (PacketRing::FRAMES, 0));
        assert_eq!((bench.losses.overflows, bench.losses.inexpressible), (100 * round, 0));
    }
    bench.next = bench.sent;
    assert!(bench.is_ring_in_use());
}

#[test]
fn a_frame_that_jams_the_ring_does_not_silence_its_guest() {
    let Some(mut bench) = Bench::with_ring("ring-jam") else { return };
    is_signalled(&mut bench.site.poll);
    bench.send(Shape::Nonsense);
    assert!(is_signalled(&mut bench.site.poll));
    assert_eq!((bench.read(), bench.losses.inexpressible), (Vec::new(), 1));

    let deadline = Instant::now() + PATIENCE;
    while tun::is_next_inexpressible(bench.device.file.medium.files()[0]).is_err() {
        assert!(Instant::now() < deadline);
        bench.read();
        bench.send(Shape::Short);
    }
    bench.read();
    bench.next = bench.sent;
    bench.pass(&[Shape::Short, Shape::Nonsense, Shape::Burst, Shape::Short]);
}

#[test]
fn a_ring_goes_to_another_worker_with_its_device() {
    let Some(mut bench) = Bench::with_ring("ring-move") else { return };
    let mut other = mio::Poll::new().unwrap();
    let workers = [&bench.site.poll, &other].map(|it| it.registry().try_clone().unwrap());
    bench.device.assign(1, &workers);
    is_signalled(&mut other);
    bench.send(Shape::Short);
    assert_eq!((is_signalled(&mut bench.site.poll), is_signalled(&mut other)), (false, true));
}

#[test]
fn what_the_hosts_kernel_sends_to_a_guest_is_not_read_as_the_guests() {
    let Some(mut bench) = Bench::with_ring("ring-outgoing") else { return };
    let name = &bench.site.name;
    assert!(ip(&format!("address add 192.0.2.1/24 dev {name}")));
    assert!(ip(&format!("neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev {name}")));
    let socket = UdpSocket::bind("192.0.2.1:0").unwrap();
    for length in [10, 3_000] {
        socket.send_to(&vec![0; length], "192.0.2.2:9").unwrap();
    }
    bench.pass(&[Shape::Short]);
}
