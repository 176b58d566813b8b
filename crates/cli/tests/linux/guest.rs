//! A VM: a namespace with a real TCP/IP stack on a port.

use std::{
    fs,
    io::{self, Read, Write},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    ops::Deref,
    thread,
};

use serde_json::Value;

use crate::{
    PATIENCE,
    cloud::Cloud,
    namespace::Namespace,
    tenant::{OPEN_PORT, id},
};

/// Takes everything from the lease, so a wrong option fails a test.
const DHCP_SCRIPT: &str = r#"#!/bin/sh -e
[ "$1" = bound ] || exit 0
ip link set "$interface" mtu "$mtu"
ip address add "$ip/$mask" dev "$interface"
ip route add default via "$router"
"#;

pub struct Guest {
    namespace: Namespace,
    pub port: Value,
}

impl Deref for Guest {
    type Target = Namespace;

    fn deref(&self) -> &Namespace {
        &self.namespace
    }
}

impl Guest {
    pub fn new(port: Value) -> Self {
        Self { namespace: Namespace::new(), port }
    }

    /// The name that Nova would give its device.
    pub fn device(&self) -> String {
        format!("tap{:.11}", id(&self.port))
    }

    pub fn address(&self) -> Ipv4Addr {
        self.port["fixed_ips"][0]["ip_address"].as_str().unwrap().parse().unwrap()
    }

    pub fn plug_tap(&self) {
        self.run(&format!("ip tuntap add {} mode tap", self.device()));
        self.configure(&self.device());
    }

    /// A TAP whose alias says that the guest has no connections. It is down.
    pub fn add_booted_tap(&self) {
        self.run(&format!(
            "ip tuntap add new mode tap
             ip link set new alias 'meshgate: booted'
             ip link set new name {}",
            self.device()
        ));
    }

    /// A veth offers every offload, which a TAP does not. The guest's end is `eth0`, and is down.
    pub fn plug_veth(&self, cloud: &Cloud) {
        cloud.fleet.run(&format!(
            "ip link add {} up type veth peer eth0 netns {}",
            self.device(),
            self.name
        ));
    }

    /// Brings a device up with the port's MAC, and asks DHCP for the rest.
    pub fn configure(&self, device: &str) {
        let folder = tempfile::tempdir().unwrap();
        let (script, mac) = (folder.path().join("script"), &self.port["mac_address"]);
        // A file that this process has written cannot be run while another test's fork still has it open.
        fs::write(script.with_extension("text"), DHCP_SCRIPT).unwrap();
        let addresses = self.run(&format!(
            "install {0}.text {0}
             ip link set {device} address {mac} up
             udhcpc --interface {device} --script {0} --foreground --quit --now -t 60 -T 1
             ip -4 address show {device}",
            script.display()
        ));
        assert!(addresses.contains(&format!("inet {}/", self.address())), "{addresses}");
    }
}

impl Namespace {
    /// One answered ping, with these further options.
    #[track_caller]
    pub fn ping(&self, to: impl std::fmt::Display, options: &str) -> String {
        self.run(&format!("ping -n -c 1 -i 0.2 -w {} {options} {to}", PATIENCE.as_secs()))
    }

    /// Opens a connection to a listener in `callee`, by way of `address`.
    /// Gives the caller's end, and where the callee sees it come from. The callee echoes.
    pub fn call(&self, address: impl Into<IpAddr>, callee: &Namespace) -> (TcpStream, SocketAddr) {
        let address: IpAddr = address.into();
        let any: IpAddr = if address.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        // A child that another test has just forked holds the last call's listener until it runs its program.
        let mut listener = None;
        crate::eventually("the callee's port is free", || {
            listener = callee.inside(|| TcpListener::bind((any, OPEN_PORT)).ok());
            listener.is_some()
        });
        let listener = listener.unwrap();
        let dial = || TcpStream::connect_timeout(&(address, OPEN_PORT).into(), PATIENCE);
        let caller = self.inside(dial).unwrap_or_else(|error| panic!("calling {address}: {error}"));
        caller.set_read_timeout(Some(PATIENCE)).unwrap();
        caller.set_write_timeout(Some(PATIENCE)).unwrap();
        let mut call = None;
        listener.set_nonblocking(true).unwrap();
        crate::eventually("the callee has the call", || {
            listener.accept().map(|it| call = Some(it)).is_ok()
        });
        let (accepted, seen) = call.unwrap();
        thread::spawn(move || io::copy(&mut &accepted, &mut &accepted));
        (caller, seen)
    }

    /// Sends a megabyte there and back over TCP, and gives the caller's address as seen.
    pub fn exchange(&self, address: impl Into<IpAddr>, callee: &Namespace) -> String {
        let address = address.into();
        let (stream, seen) = self.call(address, callee);
        let (sent, mut echoed): (Vec<_>, _) =
            ((0..1 << 20).map(|n| (n % 251) as u8).collect(), vec![]);
        thread::scope(|scope| {
            scope.spawn(|| {
                (&stream).write_all(&sent).and_then(|()| stream.shutdown(Shutdown::Write))
            });
            (&stream).read_to_end(&mut echoed).unwrap();
        });
        assert!(echoed == sent, "{address} echoed other bytes");
        seen.ip().to_string()
    }
}
