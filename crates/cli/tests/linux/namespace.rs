//! Network namespaces that end with the test.

use std::{
    fs::File,
    net::SocketAddr,
    os::fd::AsFd,
    process::{self, Command},
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use socket2::{Domain, Socket, Type};

pub struct Namespace {
    pub name: String,
}

impl Namespace {
    /// `None` if this user may not make one.
    pub fn try_new() -> Option<Self> {
        static COUNT: AtomicUsize = AtomicUsize::new(0);
        let name = format!("meshgate-{}-{}", process::id(), COUNT.fetch_add(1, Ordering::Relaxed));
        let made = Command::new("ip").args(["netns", "add", &name]).output().ok()?;
        let namespace = made.status.success().then(|| Self { name })?;
        namespace.try_run("ip link set lo up").ok().map(|_| namespace)
    }

    pub fn new() -> Self {
        Self::try_new().unwrap()
    }

    /// Moves the calling thread in, with all that it starts from now on.
    pub fn enter(&self) {
        let file = File::open(format!("/run/netns/{}", self.name)).unwrap();
        move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
    }

    /// A socket made here stays in the namespace.
    pub fn inside<T: Send>(&self, act: impl FnOnce() -> T + Send) -> T {
        let visit = || {
            self.enter();
            act()
        };
        thread::scope(|scope| scope.spawn(visit).join().unwrap())
    }

    /// Sends whole IP packets as they are, but for their header checksums.
    pub fn send_raw(&self, packets: impl IntoIterator<Item = Vec<u8>>) {
        let socket =
            self.inside(|| Socket::new(Domain::IPV4, Type::RAW, Some(255.into())).unwrap());
        for packet in packets {
            let to: [u8; 4] = packet[16..20].try_into().unwrap();
            socket.send_to(&packet, &SocketAddr::from((to, 0)).into()).unwrap();
        }
    }

    /// What a shell script prints, whether it succeeds or fails.
    pub fn try_run(&self, script: &str) -> Result<String, String> {
        let output = self.inside(|| Command::new("sh").args(["-ec", script]).output().unwrap());
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    #[track_caller]
    pub fn run(&self, script: &str) -> String {
        match self.try_run(script) {
            Ok(text) => text,
            Err(text) => panic!("`{script}` failed: {text}"),
        }
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        let _ = Command::new("ip").args(["netns", "delete", &self.name]).status();
    }
}
