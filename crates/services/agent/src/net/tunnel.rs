//! The socket for other agents.

use std::{
    net::{SocketAddr, UdpSocket},
    rc::Rc,
};

use meshgate_wire::admin::Counters;
use mio::Registry;

use super::{Source, pcap::TunnelCapture, socket::Socket};
use crate::{Args, lab::PacketLoss};

pub struct Tunnel {
    socket: Socket,
    capture: Option<TunnelCapture>,
    pub loss: PacketLoss,
    sent: u64,
    sent_bytes: u64,
}

impl Tunnel {
    pub fn open(args: &Args, registry: &Registry) -> anyhow::Result<Self> {
        let socket = Socket::open(args.tunnel, "--tunnel", Source::Tunnel, registry)?;
        let open = |path| TunnelCapture::open(path, args.tunnel, args.capture_sample);
        let capture = args.tunnel_capture.as_deref().map(open).transpose()?;
        Ok(Self { socket, capture, loss: PacketLoss::default(), sent: 0, sent_bytes: 0 })
    }

    /// The socket itself, to receive from.
    pub fn socket(&self) -> Rc<UdpSocket> {
        self.socket.handle()
    }

    pub fn send(&mut self, to: SocketAddr, header: &[u8], payload: &[u8]) {
        if self.loss.drop_next() {
            return;
        }
        self.sent += 1;
        self.sent_bytes += (header.len() + payload.len()) as u64;
        if let Some(capture) = &mut self.capture {
            capture.offer(to, header, payload);
        }
        self.socket.send(to, &[header, payload]);
    }

    pub fn flush(&mut self) {
        self.socket.flush();
        if let Some(Err(error)) = self.capture.as_mut().map(TunnelCapture::flush) {
            tracing::error!(%error, "cannot write the tunnel capture; giving it up");
            self.capture = None;
        }
    }

    pub fn report(&self, counters: &mut Counters) {
        counters.counter(
            "underlay_sent",
            "Datagrams of every kind sent to other agents",
            self.sent,
        );
        counters.counter("underlay_sent_bytes", "Bytes sent to other agents", self.sent_bytes);
        self.loss.report(counters);
        self.socket.losses.report(counters);
    }
}
