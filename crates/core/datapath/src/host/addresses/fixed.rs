//! Follows a guest without port security that uses its fixed IP with another MAC than its port's, as a bond does.
//!
//! One frame does not show that, since Linux sends from any address by any device. So the guest is asked, and the port's
//! MAC stays for as long as it answers from that. Another MAC is spread as a claim, and is confirmed while it lasts.

use std::net::IpAddr;

use meshgate_model::{Mac, ObjectRef};

use super::{Addresses, Parts, Statement, candidacy::ROUND};
use crate::time::{Millis, Time};

const CONFIRM_GAP: Millis = Millis(1_000);

/// A question to the guest about one fixed IP.
pub(super) struct Inquiry {
    ends_at: Time,
    /// The best answer so far.
    mac: Option<Mac>,
}

impl Addresses {
    pub(super) fn hear_fixed(
        &mut self,
        port: ObjectRef,
        statement: Statement,
        host: &mut Parts,
    ) -> Option<()> {
        let Statement { address, mac, is_announcement } = statement;
        let (own, known) = macs(port, address, host)?;
        let inquiry = self.ports.get_mut(&port).and_then(|it| it.inquiries.get_mut(&address));
        match inquiry {
            Some(it) if it.mac.is_none() || it.mac != Some(own) && (mac == own || mac == known) => {
                it.mac = Some(mac)
            }
            None if mac != known => self.inquire(port, address, (Some(mac), ROUND), host),
            _ => {}
        }
        if mac != known && (mac == own || is_announcement) {
            self.ports.get_mut(&port)?.inquiries.get_mut(&address)?.mac = Some(mac);
            self.claim_fixed(port, address, mac, host);
        }
        Some(())
    }

    /// Ends the inquiries that are due, and begins one for each fixed IP that has another MAC.
    pub(super) fn review_fixed(&mut self, port: ObjectRef, host: &mut Parts) -> Option<()> {
        let inquiries = &mut self.ports.get_mut(&port)?.inquiries;
        for (address, inquiry) in
            Vec::from_iter(inquiries.extract_if(.., |_, it| it.ends_at <= host.now))
        {
            let is_news = |&mac: &Mac| macs(port, address, host).is_some_and(|it| it.1 != mac);
            if let Some(mac) = inquiry.mac.filter(is_news) {
                self.claim_fixed(port, address, mac, host);
            }
        }
        let config = host.ports.find(port)?.config.as_ref().filter(|it| !it.port_security)?;
        for address in config.fixed_ips.iter().map(|ip| ip.address) {
            if macs(port, address, host).is_some_and(|(own, known)| own != known)
                && !self.ports.get(&port)?.inquiries.contains_key(&address)
            {
                self.inquire(port, address, (None, CONFIRM_GAP), host);
            }
        }
        Some(())
    }

    fn inquire(
        &mut self,
        port: ObjectRef,
        address: IpAddr,
        (mac, time): (Option<Mac>, Millis),
        host: &mut Parts,
    ) {
        let ends_at = host.now + time;
        self.ports.entry(port).or_default().inquiries.insert(address, Inquiry { ends_at, mac });
        self.timers.insert((ends_at, port));
        host.ask_guest(port, address);
    }

    fn claim_fixed(&mut self, port: ObjectRef, address: IpAddr, mac: Mac, host: &mut Parts) {
        if let Some(network) = host.network_of_guest(port) {
            self.hear_claimant(
                port,
                (network, Statement { address, mac, is_announcement: true }),
                host,
            );
        }
    }
}

/// The MAC of a port whose guest runs here, and the one that its fixed IP has.
fn macs(port: ObjectRef, address: IpAddr, host: &Parts) -> Option<(Mac, Mac)> {
    let (owner, known) =
        host.tables(port.tenant)?.fixed_owner(host.network_of_guest(port)?, address)?;
    (owner.id() == port.id).then(|| (owner.mac(), known))
}
