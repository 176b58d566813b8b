//! The one message on the Unix socket: the line `ring1 ADDRESS SLOT`, with four files.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    net::SocketAddr,
    os::{fd::AsFd, fd::OwnedFd, unix::net::UnixStream},
};

use rustix::{
    cmsg_space,
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
    },
};

const VERSION: &str = "ring1 ";
const MAX_LINE_BYTES: usize = 128;
const FILES: usize = 4;

pub struct Offer<F> {
    /// The UDP address that the rings stand in for.
    pub address: SocketAddr,
    /// Their place on the board.
    pub slot: usize,
    /// The rings, the agent's doorbell, the board, and the guests' doorbell.
    pub files: [F; FILES],
}

impl<F: AsFd> Offer<F> {
    pub fn send(&self, connection: &UnixStream) -> io::Result<()> {
        let line = format!("{VERSION}{} {}\n", self.address, self.slot);
        let files = self.files.each_ref().map(AsFd::as_fd);
        let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(FILES))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        sendmsg(connection, &[IoSlice::new(line.as_bytes())], &mut control, flags)?;
        Ok(())
    }
}

impl Offer<OwnedFd> {
    /// Fails with `WouldBlock` until it has come.
    pub fn receive(connection: &UnixStream) -> io::Result<Self> {
        let mut line = [0; MAX_LINE_BYTES];
        let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(FILES))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let read = recvmsg(connection, &mut [IoSliceMut::new(&mut line)], &mut control, flags)?;
        let files = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(files) => Some(files.collect()),
            _ => None,
        });
        let offer = line.get(..read.bytes).zip(files).and_then(Self::parse);
        offer.ok_or_else(|| io::Error::other("that is not an offer of rings"))
    }

    fn parse((line, files): (&[u8], Vec<OwnedFd>)) -> Option<Self> {
        let fields = str::from_utf8(line).ok()?.strip_prefix(VERSION)?.strip_suffix('\n')?;
        let (address, slot) = fields.split_once(' ')?;
        let (address, slot) = (address.parse().ok()?, slot.parse().ok()?);
        Some(Self { address, slot, files: files.try_into().ok()? })
    }
}
