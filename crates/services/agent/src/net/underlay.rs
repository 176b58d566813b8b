//! What the device that leads to another agent can carry, and what it has carried.

use std::{net::IpAddr, time::Duration};

use super::{routes::Kernel, tc};
use crate::clock;

/// For a device that states no speed, as virtio's does. A rate that is too high sheds nothing.
const UNKNOWN_MBIT_S: u32 = 10_000;

/// Before Linux 6.2 every TUN and TAP device states this speed.
const PLACEHOLDER_MBIT_S: u32 = 10;

#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub at: Duration,
    /// Its interface index.
    pub device: u32,
    /// In bytes a second: its speed, or the rate of a token bucket filter that shapes it.
    pub rate: u64,
    /// Sent and received.
    pub bytes: [u64; 2],
}

pub fn bytes_per_s(mbit_s: u32) -> u64 {
    u64::from(mbit_s) * 125_000
}

/// It can block while the kernel changes its devices.
pub fn read_link_to(peer: IpAddr) -> Option<Reading> {
    let kernel = Kernel::open().ok()?;
    let link = kernel.link(kernel.route(peer, None)?.link)?;
    let at = clock::now();
    let speed = meshgate_sys::links::speed_mbit_s(&link.name).filter(|it| *it > PLACEHOLDER_MBIT_S);
    let rate = tc::shaped_rate(&link).unwrap_or(bytes_per_s(speed.unwrap_or(UNKNOWN_MBIT_S)));
    Some(Reading { at, device: link.index, rate, bytes: link.bytes })
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, process::Command};

    use super::*;

    /// Set once the test runs in a network namespace of its own.
    const INSIDE: &str = "MESHGATE_TEST_IN_NAMESPACE";

    #[test]
    fn a_links_rate_is_its_devices_speed_or_what_that_is_shaped_to() {
        if std::env::var_os(INSIDE).is_none() {
            if !rustix::process::geteuid().is_root() {
                return meshgate_testkit::skip("root");
            }
            if meshgate_testkit::has_programs(&["unshare", "ip", "tc"]) {
                let mut again = Command::new("unshare");
                again.arg("--net").arg(std::env::current_exe().unwrap()).arg("a_links_rate_is");
                assert!(again.env(INSIDE, "1").status().unwrap().success());
            }
            return;
        }
        let run =
            |line| assert!(Command::new("sh").args(["-ec", line]).status().unwrap().success());
        run(
            "ip link add near up type veth peer far; ip link set far up; ip address add 192.0.2.1/24 dev near
             ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev near",
        );
        let read = || read_link_to([192, 0, 2, 2].into()).unwrap();
        let before = read();
        assert_eq!(before.rate, bytes_per_s(10_000));
        UdpSocket::bind("192.0.2.1:0").unwrap().send_to(&[0; 1_000], "192.0.2.2:9").unwrap();
        assert!(read().bytes[0] > before.bytes[0] + 1_000);
        run("tc qdisc replace dev near root tbf rate 8mbit burst 10k limit 1m");
        assert_eq!(read().rate, bytes_per_s(8));
        run("tc qdisc replace dev near root tbf rate 40gbit burst 1m limit 1m");
        assert_eq!(read().rate, bytes_per_s(40_000));
    }
}
