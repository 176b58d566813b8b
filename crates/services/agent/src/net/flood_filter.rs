//! Has the kernel thin out a flood from the outside, before it reaches the TUN device's queue.

use std::{
    io,
    net::IpAddr,
    sync::mpsc::{self, Sender},
    thread,
    time::Duration,
};

use meshgate_datapath::overload::Policer;

use super::{
    routes::Kernel,
    tc::{self, Hook, Instruction, TC_ACT_SHOT, TC_ACT_UNSPEC},
};

/// From `linux/filter.h`: where a program loads the IP header from, and a random number.
const SKF_NET_OFF: u32 = 0xfff0_0000;
const SKF_AD_RANDOM: u32 = 0xffff_f038;

const IPV4_DESTINATION: u32 = SKF_NET_OFF + 16;
const IPV6_DESTINATION: u32 = SKF_NET_OFF + 24;

/// Changes the filter from a thread of its own, because netlink can block.
pub struct FloodFilter {
    pub policer: Policer,
    shares: Sender<Vec<(IpAddr, f32)>>,
}

impl FloodFilter {
    pub fn start(device: String) -> io::Result<Self> {
        let (kernel, (shares, queued)) = (Kernel::open()?, mpsc::channel::<Vec<_>>());
        let Some(ifindex) = meshgate_sys::tun::index(&device) else {
            return Err(io::ErrorKind::NotFound.into());
        };
        thread::Builder::new().name("flood-filter".into()).spawn(move || {
            // An earlier process may have ended during a flood.
            let _ = tc::replace(&kernel, ifindex, Hook::Egress, &program(&[]));
            let mut has_failed = false;
            while let Ok(shares) = queued.recv() {
                let program = program(&queued.try_iter().last().unwrap_or(shares));
                if let Err(error) = tc::install(&kernel, ifindex, Hook::Egress, &program)
                    && !std::mem::replace(&mut has_failed, true)
                {
                    tracing::error!(device, %error, "cannot filter a flood; load the modules sch_ingress and cls_bpf");
                }
            }
        })?;
        Ok(Self { policer: Policer::default(), shares })
    }

    pub fn on_timer(&mut self, now: Duration) {
        if let Some(shares) = self.policer.update(now) {
            let _ = self.shares.send(shares);
        }
    }
}

/// Packets that it does not drop go on to any further filters. An IPv6 address stands for its /64.
fn program(shares: &[(IpAddr, f32)]) -> Vec<Instruction> {
    const PASS: Instruction = (0x06, 0, 0, TC_ACT_UNSPEC); // ret
    let mut ipv4 = vec![(0x20, 0, 0, IPV4_DESTINATION)]; // ld
    let mut ipv6 = vec![
        (0x20, 0, 0, IPV6_DESTINATION),     // ld
        (0x02, 0, 0, 0),                    // st
        (0x20, 0, 0, IPV6_DESTINATION + 4), // ld
        (0x02, 0, 0, 1),                    // st
    ];
    for &(address, share) in shares {
        let thin = [
            (0x20, 0, 0, SKF_AD_RANDOM),                    // ld
            (0x25, 0, 1, (share * u32::MAX as f32) as u32), // jgt
            (0x06, 0, 0, TC_ACT_SHOT),                      // ret
            PASS,
        ];
        match address {
            IpAddr::V4(address) => {
                ipv4.push((0x15, 0, 4, address.to_bits())); // jeq
                ipv4.extend(thin);
            }
            IpAddr::V6(address) => {
                ipv6.extend([
                    (0x60, 0, 0, 1),                                // ld
                    (0x15, 0, 6, (address.to_bits() >> 64) as u32), // jeq
                    (0x60, 0, 0, 0),                                // ld
                    (0x15, 0, 4, (address.to_bits() >> 96) as u32), // jeq
                ]);
                ipv6.extend(thin);
            }
        }
    }
    let by_version = [
        (0x30, 0, 0, SKF_NET_OFF),           // ldb
        (0x35, 0, 1, 0x60),                  // jge
        (0x05, 0, 0, ipv4.len() as u32 + 1), // ja
    ];
    [&by_version[..], &ipv4, &[PASS], &ipv6, &[PASS]].concat()
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, process::Command};

    use super::*;

    /// Set once the test runs in a network namespace of its own.
    const INSIDE: &str = "MESHGATE_TEST_IN_NAMESPACE";

    #[test]
    fn a_full_flood_filter_drops_only_what_is_for_its_addresses() {
        if std::env::var_os(INSIDE).is_none() {
            if !rustix::process::geteuid().is_root() {
                return meshgate_testkit::skip("root");
            }
            if meshgate_testkit::has_programs(&["unshare", "ip"]) {
                let mut again = Command::new("unshare");
                again.arg("--net").arg(std::env::current_exe().unwrap()).arg("a_full_flood_filter");
                assert!(again.env(INSIDE, "1").status().unwrap().success());
            }
            return;
        }
        let script = "ip link set lo up; ip route add local 2001:db8::/31 dev lo";
        assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success());
        let mut policer = Policer::default();
        for number in 0..1_000_u16 {
            policer.note_refusal([127, 1, (number >> 8) as u8, number as u8].into());
            policer.note_refusal([0x2001, 0xdb8, 1, number, 0, 0, 0, 1].into());
        }
        let shares =
            Vec::from_iter(policer.update(Duration::ZERO).unwrap().iter().map(|it| (it.0, 0.0)));
        tc::install(&Kernel::open().unwrap(), 1, Hook::Egress, &program(&shares)).unwrap();

        let socket = UdpSocket::bind("[::]:9").unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let flooded = ["::ffff:127.1.0.255", "2001:db8:1::7", "2001:db8:1:ff::7"];
        for spared in ["::ffff:127.2.0.1", "2001:db8:2::7", "2001:db9:1::7"] {
            for address in flooded.into_iter().chain([spared]) {
                socket.send_to(address.as_bytes(), (address, 9)).unwrap();
            }
            let mut first = [0; 64];
            let length = socket.recv(&mut first).unwrap();
            assert_eq!(&first[..length], spared.as_bytes());
        }
    }
}
