//! The VMs of one project of the `balancers` event. Members accept any call and say which port it came to.
//! The client repeats ARP and its segments after a second, as Linux does, so a packet that comes too early shows.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroU32,
    time::Duration,
};

use anyhow::{Context, Result};
use etherparse::{
    ArpHardwareId, ArpOperation, ArpPacket, EtherType, Ethernet2Header, NetHeaders, PacketBuilder,
    PacketHeaders, TcpHeader,
};
use meshgate_model::Life;
use meshgate_wire::vm::{VmRun, VmStart};
use serde_json::Value;
use tokio::{
    net::UdpSocket,
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until, timeout},
};
use uuid::Uuid;

use super::LISTENER_PORT;

const RETRY: Duration = Duration::from_secs(1);
const ATTACH_GAP: Duration = Duration::from_millis(50);
const ATTACH_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(super) struct Vm {
    port: Uuid,
    mac: [u8; 6],
    pub address: Ipv4Addr,
    agent: SocketAddr,
}

impl Vm {
    pub fn of(port: &Value, agent: SocketAddr) -> Option<Self> {
        let mac: meshgate_model::Mac = port["mac_address"].as_str()?.parse().ok()?;
        let address = port["fixed_ips"][0]["ip_address"].as_str()?.parse().ok()?;
        Some(Self { port: port["id"].as_str()?.parse().ok()?, mac: mac.0, address, agent })
    }

    fn arp(&self, wanted: Ipv4Addr) -> Option<Vec<u8>> {
        let (hardware, own, wanted) =
            (ArpHardwareId::ETHERNET, self.address.octets(), wanted.octets());
        let request = ArpPacket::new(
            hardware,
            EtherType::IPV4,
            ArpOperation::REQUEST,
            &self.mac,
            &own,
            &[0; 6],
            &wanted,
        );
        let mut frame = Vec::new();
        PacketBuilder::ethernet2(self.mac, [0xff; 6]).arp(request.ok()?).write(&mut frame).ok()?;
        Some(frame)
    }

    fn segment(
        &self,
        (mac, address): ([u8; 6], [u8; 4]),
        tcp: TcpHeader,
        data: &[u8],
    ) -> Option<Vec<u8>> {
        let packet =
            PacketBuilder::ethernet2(self.mac, mac).ipv4(self.address.octets(), address, 64);
        let mut frame = Vec::new();
        packet.tcp_header(tcp).write(&mut frame, data).ok()?;
        Some(frame)
    }
}

struct Call {
    vip: Ipv4Addr,
    /// The members' port that it must come to.
    node_port: u16,
    /// The frame that awaits an answer, and when to send it again.
    last: (Vec<u8>, Instant),
    done: oneshot::Sender<()>,
}

/// A handle on the task that plays the VMs. They answer health checks until the run ends.
pub(crate) struct Guests {
    client: Vm,
    calls: mpsc::Sender<Call>,
}

struct Player {
    socket: UdpSocket,
    vms: Vec<Vm>,
    call: Option<Call>,
}

impl Guests {
    /// The first is the client.
    pub(super) async fn boot(vms: Vec<Vm>) -> Result<Self> {
        let (client, (calls, queue)) = (vms[0], mpsc::channel(1));
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
        let player = Player { socket, vms, call: None };
        timeout(ATTACH_TIME, player.attach())
            .await
            .context("a host has not taken a balancer's VM")?;
        tokio::spawn(player.run(queue));
        Ok(Self { client, calls })
    }

    /// Ends once a member has answered the client's request on `node_port`.
    pub(super) async fn call(&self, vip: Ipv4Addr, node_port: u16) -> Option<()> {
        let ((done, ended), last) = (oneshot::channel(), (self.client.arp(vip)?, Instant::now()));
        self.calls.send(Call { vip, node_port, last, done }).await.ok()?;
        ended.await.ok()
    }
}

impl Player {
    async fn send(&self, vm: Vm, start: VmStart<'_>, frame: &[u8]) {
        let mut datagram = vm.port.as_bytes().to_vec();
        VmRun { number: NonZeroU32::MIN, life: Life::draw(1), start }.write(&mut datagram);
        datagram.extend(frame);
        let _ = self.socket.send_to(&datagram, vm.agent).await;
    }

    async fn attach(&self) {
        let (mut attached, mut bytes) = (BTreeSet::new(), [0; 2_048]);
        while attached.len() < self.vms.len() {
            for &vm in self.vms.iter().filter(|it| !attached.contains(&it.port)) {
                self.send(vm, VmStart::Booted, &[]).await;
            }
            while let Ok(Ok(length)) = timeout(ATTACH_GAP, self.socket.recv(&mut bytes)).await {
                attached.extend(Uuid::from_slice(&bytes[..length]));
            }
        }
    }

    async fn run(mut self, mut calls: mpsc::Receiver<Call>) {
        let mut bytes = [0; 2_048];
        loop {
            let due = self.call.as_ref().filter(|it| !it.done.is_closed()).map(|it| it.last.1);
            let next = tokio::select! {
                Some(call) = calls.recv() => Some((0, self.call.insert(call).last.0.clone())),
                Ok(length) = self.socket.recv(&mut bytes) => self.answer(&bytes[..length]),
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {
                    self.call.as_ref().map(|it| (0, it.last.0.clone()))
                }
            };
            let Some((sender, frame)) = next else { continue };
            self.send(self.vms[sender], VmStart::Unknown, &frame).await;
            if let Some(call) = self.call.as_mut().filter(|_| sender == 0) {
                call.last = (frame, Instant::now() + RETRY);
            }
        }
    }

    /// The VM that a datagram is for, and the frame that it answers with.
    fn answer(&mut self, datagram: &[u8]) -> Option<(usize, Vec<u8>)> {
        let (port, frame) = datagram.split_first_chunk()?;
        let at = self.vms.iter().position(|it| it.port.as_bytes() == port)?;
        let (vm, mac) = (self.vms[at], Ethernet2Header::from_slice(frame).ok()?.0.source);
        let PacketHeaders { net, transport, payload, .. } =
            PacketHeaders::from_ethernet_slice(frame).ok()?;
        let source = match net? {
            NetHeaders::Ipv4(ip, _) => ip.source,
            NetHeaders::Arp(arp) => {
                let call = self
                    .call
                    .as_ref()
                    .filter(|it| at == 0 && arp.sender_protocol_addr() == it.vip.octets())?;
                let syn = TcpHeader {
                    syn: true,
                    ..TcpHeader::new(call.node_port, LISTENER_PORT, 1, u16::MAX)
                };
                return Some((at, vm.segment((mac, call.vip.octets()), syn, &[])?));
            }
            NetHeaders::Ipv6(..) => return None,
        };
        let (tcp, data) = (transport?.tcp()?, payload.slice());
        let reply = TcpHeader {
            ack: true,
            acknowledgment_number: tcp
                .sequence_number
                .wrapping_add(u32::from(tcp.syn) + data.len() as u32),
            ..TcpHeader::new(
                tcp.destination_port,
                tcp.source_port,
                tcp.acknowledgment_number,
                u16::MAX,
            )
        };
        let (reply, data): (_, &[u8]) = match (tcp.syn, at) {
            (true, 1..) => (TcpHeader { syn: true, ..reply }, &[]),
            (true, 0) => (reply, b"which port?"),
            (false, _) if data.is_empty() => return None,
            (false, 1..) => (reply, &tcp.destination_port.to_be_bytes()),
            (false, 0) => {
                let call = self.call.take_if(|it| {
                    it.vip.octets() == source && data == it.node_port.to_be_bytes()
                })?;
                let _ = call.done.send(());
                (TcpHeader { rst: true, ..reply }, &[])
            }
        };
        Some((at, vm.segment((mac, source), reply, data)?))
    }
}
