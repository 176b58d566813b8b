//! The datagram sockets of emulated VMs and of an emulated outside.

use std::{mem, net::IpAddr, num::NonZeroU32};

use ipnet::IpNet;
use meshgate_model::{HostTag, Life, ObjectRef, Run, RunName, Start};
use uuid::Uuid;

/// The bytes of the port's UUID that start each datagram on a VM socket.
pub const TAG_BYTES: usize = 16;

/// A datagram on a host's VM socket, in either direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VmDatagram<'a> {
    /// The VM's port.
    pub port: ObjectRef,
    /// `None` from a VM that names no run, and with each frame for a VM.
    pub run: Option<VmRun<'a>>,
    /// An Ethernet frame. An empty one attaches: the agent answers with the UUID alone, and from then
    /// on sends the port's frames to where it came from.
    pub frame: &'a [u8],
}

impl<'a> VmDatagram<'a> {
    /// `None` unless it starts with a port's UUID, and any run after that is whole.
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        let (tag, rest) = datagram.split_first_chunk::<TAG_BYTES>()?;
        let port = ObjectRef::from_uuid(Uuid::from_bytes(*tag))?;
        let Some(run) = rest.strip_prefix(&RUN_MARK) else {
            return Some(Self { port, run: None, frame: rest });
        };
        VmRun::parse(run).map(|(run, frame)| Self { port, run: Some(run), frame })
    }
}

/// What a run begins with, and no frame from a VM does.
const RUN_MARK: [u8; 7] = [0; 7];

const BOOTED: u8 = 1;
const HAS_LIFE: u8 = 4;
const HAS_PARENT: u8 = 8;

/// An emulated VM's report of its run, which comes between the UUID and the frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VmRun<'a> {
    /// Another after each boot and each move.
    pub number: NonZeroU32,
    /// Another after each boot.
    pub life: Life,
    /// Once the VM has sent a frame in this run, it must say [`VmStart::Unknown`].
    pub start: VmStart<'a>,
}

/// See [`Start`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VmStart<'a> {
    /// The VM has no connections.
    Booted,
    /// It has come from the run of this number, on the host of this name. No frame can follow.
    From(NonZeroU32, &'a str),
    /// It may have any connections.
    Unknown,
}

impl<'a> VmRun<'a> {
    fn parse(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (&flags, mut rest) = bytes.split_first()?;
        let mut word = || Some(u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?));
        let number = NonZeroU32::new(word()?)?;
        let life = if flags & HAS_LIFE == 0 { Life::UNNAMED } else { Life(word()?) };
        let start = match (flags & BOOTED != 0, flags & HAS_PARENT != 0) {
            (false, false) => VmStart::Unknown,
            (true, false) => VmStart::Booted,
            (false, true) => {
                let parent = NonZeroU32::new(word()?)?;
                VmStart::From(parent, str::from_utf8(mem::take(&mut rest)).ok()?)
            }
            (true, true) => return None,
        };
        (life.0 >> Life::BITS == 0).then_some((Self { number, life, start }, rest))
    }

    /// Appends it to a port's [`tag`].
    pub fn write(self, out: &mut Vec<u8>) {
        let flag = match self.start {
            VmStart::Booted => BOOTED,
            VmStart::From(..) => HAS_PARENT,
            VmStart::Unknown => 0,
        };
        out.extend(RUN_MARK.into_iter().chain([HAS_LIFE | flag]));
        out.extend([self.number.get(), self.life.0].into_iter().flat_map(u32::to_be_bytes));
        if let VmStart::From(number, host) = self.start {
            out.extend(number.get().to_be_bytes().into_iter().chain(host.bytes()));
        }
    }

    /// The run, for the host that it was reported to.
    pub fn on(self, host: HostTag) -> Run {
        let name =
            |host, number: NonZeroU32| RunName { life: self.life, host, id: number.get().into() };
        let start = match self.start {
            VmStart::Booted => Start::Booted,
            VmStart::From(number, host) => Start::From(name(HostTag::of(host), number)),
            VmStart::Unknown => Start::Unknown,
        };
        Run { name: name(host, self.number), start }
    }
}

/// What goes in front of a port's frames.
pub fn tag(port: ObjectRef) -> [u8; TAG_BYTES] {
    port.uuid().into_bytes()
}

/// "I am the way to these addresses", on a gateway's outside socket, where every other datagram
/// is a bare IP packet. A gateway echoes it only while in service, so it doubles as a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Announcement(pub IpNet);

impl Announcement {
    /// `None` for anything else.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let (&[0, 0, 0, length], address) = datagram.split_first_chunk()? else { return None };
        let v4 = <[u8; 4]>::try_from(address).map(IpAddr::from);
        let address = v4.or_else(|_| <[u8; 16]>::try_from(address).map(IpAddr::from)).ok()?;
        IpNet::new(address, length).ok().map(|net| Self(net.trunc()))
    }

    /// The datagram.
    pub fn to_bytes(self) -> Vec<u8> {
        let head = &[0, 0, 0, self.0.prefix_len()][..];
        match self.0.addr() {
            IpAddr::V4(address) => [head, &address.octets()].concat(),
            IpAddr::V6(address) => [head, &address.octets()].concat(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NUMBER: NonZeroU32 = NonZeroU32::MAX;

    #[test]
    fn each_start_is_read_as_it_was_written_and_no_part_of_a_run_is_a_frame() {
        let port = ObjectRef::default();
        for start in [VmStart::Booted, VmStart::From(NonZeroU32::MIN, "h"), VmStart::Unknown] {
            let (run, mut bytes) =
                (VmRun { number: NUMBER, life: Life(7), start }, tag(port).to_vec());
            run.write(&mut bytes);
            assert_eq!(
                VmDatagram::parse(&bytes),
                Some(VmDatagram { port, run: Some(run), frame: &[] })
            );
            assert_eq!(VmDatagram::parse(&bytes[..TAG_BYTES + 15]), None);
        }
    }

    #[test]
    fn a_run_without_a_life_is_followed_by_its_frame() {
        let bytes =
            [&tag(ObjectRef::default())[..], &RUN_MARK, &[BOOTED], &[255; 4], b"frame"].concat();
        let VmDatagram { run, frame, .. } = VmDatagram::parse(&bytes).unwrap();
        assert_eq!(
            run,
            Some(VmRun { number: NUMBER, life: Life::UNNAMED, start: VmStart::Booted })
        );
        assert_eq!(frame, b"frame");
    }
}
