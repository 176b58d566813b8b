//! Cutting control-plane processes off from each other, without root.
//!
//! Store members and relays advertise a pass-through instead of their own ports. It ends the
//! caller's TLS, because the certificate is the only thing that tells callers apart: all of
//! etcd's peers dial the same address. While either end is cut off, it passes nothing on and
//! closes nothing. Agents and the API's users bypass it, so they go on reaching a relay or an
//! API server that has lost the store, which is the case that the promises find hardest.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use meshgate_pki::{Credentials, control_name};
use parking_lot::Mutex;
use rustls::server::Acceptor;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use crate::setup::Folders;
use crate::{Options, ProcessId, Role};

const BUFFER_BYTES: usize = 16 << 10;

/// How many faults cut off each process, by name.
type Cuts = BTreeMap<String, u32>;

/// The faults of the network, as opposed to those of one process.
#[derive(Debug, Default)]
pub(crate) struct Network {
    cuts: watch::Sender<Cuts>,
    /// The share that each `lose` fault in force takes.
    losses: Mutex<Vec<f64>>,
    pass_throughs: Mutex<JoinSet<()>>,
}

impl Network {
    /// Starts the pass-throughs of this machine's store members and relays.
    pub async fn listen(&self, options: &Options, folders: &Folders) -> Result<()> {
        let places = options.layout.on_machine(options.machine);
        let places: Vec<_> =
            places.filter(|p| matches!(p.id.role, Role::Store | Role::Relay)).collect();
        for place in places {
            let credentials = Credentials::load(folders.credentials(place.id))?;
            for nth in 0..place.listeners() {
                let nth_after = |first: SocketAddr| SocketAddr::new(first.ip(), first.port() + nth);
                let (front, back) = (nth_after(place.front()), nth_after(place.address));
                self.pass_through(place.id, credentials.clone(), front, back).await?;
            }
        }
        Ok(())
    }

    async fn pass_through(
        &self,
        callee: ProcessId,
        credentials: Credentials,
        front: SocketAddr,
        back: SocketAddr,
    ) -> Result<()> {
        let listener = TcpListener::bind(front).await;
        let listener = listener.with_context(|| format!("cannot listen on {front}"))?;
        let (callee, cuts) = (callee.to_string(), self.cuts.subscribe());
        let pass_through = PassThrough { callee, credentials, back, cuts };
        self.pass_throughs.lock().spawn(pass_through.serve(listener));
        Ok(())
    }

    pub(super) fn set_cut(&self, id: ProcessId, on: bool) {
        self.cuts.send_modify(|cuts| super::count(cuts.entry(id.to_string()).or_default(), on));
    }

    pub(super) fn set_loss(&self, share: f64, on: bool) {
        let mut losses = self.losses.lock();
        if on {
            losses.push(share);
        } else if let Some(nth) = losses.iter().position(|&other| other == share) {
            losses.swap_remove(nth);
        }
    }

    /// The chance that any of the faults in force takes a datagram.
    pub(super) fn loss(&self) -> f64 {
        1.0 - self.losses.lock().iter().map(|share| 1.0 - share).product::<f64>()
    }
}

#[derive(Clone)]
struct PassThrough {
    callee: String,
    credentials: Credentials,
    back: SocketAddr,
    cuts: watch::Receiver<Cuts>,
}

impl PassThrough {
    async fn serve(self, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            if let Ok((stream, _)) = listener.accept().await {
                connections.spawn(self.clone().connect(stream));
            }
            while connections.try_join_next().is_some() {}
        }
    }

    /// Dials the callee with the caller's choice of protocols, and answers with the callee's.
    async fn connect(self, from_caller: TcpStream) -> Result<()> {
        from_caller.set_nodelay(true)?;
        let hello = LazyConfigAcceptor::new(Acceptor::default(), from_caller).await?;
        let mut as_client = Arc::unwrap_or_clone(self.credentials.client_config());
        as_client.alpn_protocols =
            hello.client_hello().alpn().into_iter().flatten().map(<[u8]>::to_vec).collect();
        let to_callee = TcpStream::connect(self.back).await?;
        to_callee.set_nodelay(true)?;
        let callee =
            TlsConnector::from(Arc::new(as_client)).connect(control_name(), to_callee).await?;

        let mut as_server = Arc::unwrap_or_clone(self.credentials.server_config());
        as_server.alpn_protocols =
            callee.get_ref().1.alpn_protocol().map(<[u8]>::to_vec).into_iter().collect();
        let caller = hello.into_stream(Arc::new(as_server)).await?;
        let peer = caller.get_ref().1.peer_certificates().and_then(meshgate_pki::peer);
        let peer = peer.context("the caller has no name")?;

        let ((caller_says, caller_hears), (callee_says, callee_hears)) =
            (split(caller), split(callee));
        tokio::select! {
            ended = self.copy(peer.name(), caller_says, callee_hears) => ended,
            ended = self.copy(peer.name(), callee_says, caller_hears) => ended,
        }
    }

    async fn copy(
        &self,
        caller: &str,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> Result<()> {
        let (mut cuts, mut buffer) = (self.cuts.clone(), vec![0; BUFFER_BYTES]);
        let is_open = |cuts: &Cuts| {
            let is_cut = |name: &str| cuts.get(name).is_some_and(|&faults| faults > 0);
            caller == self.callee || !(is_cut(caller) || is_cut(&self.callee))
        };
        loop {
            let read = from.read(&mut buffer).await;
            // Not even the news that a connection has closed crosses a cut.
            cuts.wait_for(is_open).await?;
            match read? {
                0 => return Ok(to.shutdown().await?),
                length => to.write_all(&buffer[..length]).await?,
            }
            to.flush().await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use meshgate_pki::{Authority, Secret};
    use tokio::time::timeout;
    use tokio_rustls::{TlsAcceptor, client::TlsStream};

    use super::*;
    use crate::Loopback;

    fn credentials(id: ProcessId) -> Credentials {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::store(&Secret::new("test")).unwrap();
        authority.issue_control(&id.to_string(), &[]).unwrap().save(dir.path()).unwrap();
        Credentials::load(dir.path()).unwrap()
    }

    async fn echo(listener: TcpListener, tls: TlsAcceptor) {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut from, mut to) = split(tls.accept(stream).await.unwrap());
            tokio::spawn(async move { tokio::io::copy(&mut from, &mut to).await });
        }
    }

    async fn dial(caller: ProcessId, address: SocketAddr) -> TlsStream<TcpStream> {
        let tls = TlsConnector::from(credentials(caller).client_config());
        tls.connect(control_name(), TcpStream::connect(address).await.unwrap()).await.unwrap()
    }

    #[tokio::test]
    async fn a_cut_silences_its_victim_only_and_resets_nothing() {
        let [callee, victim, bystander] = [0, 1, 2].map(|index| Role::Store.at(index));
        let loopback = Loopback::any().unwrap();
        let [front, back] = [7100, 7101].map(|port| SocketAddr::from((loopback.address(), port)));
        let tls = credentials(callee).server_config().into();
        tokio::spawn(echo(TcpListener::bind(back).await.unwrap(), tls));
        let network = Network::default();
        network.pass_through(callee, credentials(callee), front, back).await.unwrap();

        for (cut, silenced) in [(victim, victim), (callee, bystander)] {
            let (mut cut_off, mut own) = (dial(silenced, front).await, dial(callee, front).await);
            network.set_cut(cut, true);
            cut_off.write_u8(1).await.unwrap();
            own.write_u8(2).await.unwrap();
            assert_eq!(own.read_u8().await.unwrap(), 2);
            assert!(timeout(Duration::from_millis(200), cut_off.read_u8()).await.is_err());
            network.set_cut(cut, false);
            assert_eq!(cut_off.read_u8().await.unwrap(), 1);
        }
    }
}
