//! Turns one planted bug on. `planted.py` copies this file into a scratch tree, as the module
//! `meshgate_model::planted`. It is in no build of the product.
#![allow(missing_docs)]

use std::{
    collections::BTreeMap,
    env,
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    sync::{
        LazyLock, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use crate::{Id, ObjectRef};

/// The bug that is on in this process, and the share of its chances that it takes.
static BUG: LazyLock<(String, f64)> = LazyLock::new(|| {
    let var = |name| env::var(name).unwrap_or_default();
    let is_here = env::var("PLANTED_HOST").map_or(true, |host| env::args().any(|arg| arg == host));
    let name = if is_here { var("PLANTED_BUG") } else { String::new() };
    (name, var("PLANTED_SHARE").parse().unwrap_or(1.0))
});

/// Whether this agent is cut off from its relays.
pub static IS_CUT: AtomicBool = AtomicBool::new(false);

pub fn is_on(name: &str) -> bool {
    BUG.0 == name
}

/// Whether the bug strikes now. Ask last, once it would make a difference.
pub fn strikes(name: &str) -> bool {
    static HAS_STRUCK: AtomicBool = AtomicBool::new(false);
    let strikes = is_on(name) && RandomState::new().hash_one(()) as f64 <= BUG.1 * u64::MAX as f64;
    if strikes && !HAS_STRUCK.swap(true, Relaxed) {
        eprintln!("the planted bug has struck");
    }
    strikes
}

/// When each rule that was wrongly kept should have been deleted.
static KEPT_RULES: Mutex<BTreeMap<Id, Instant>> = Mutex::new(BTreeMap::new());

pub fn keeps_rule(rule: Id) -> bool {
    let keeps = strikes("delete-never") || strikes("delete-late") || strikes("log-early");
    keeps && KEPT_RULES.lock().unwrap().insert(rule, Instant::now()).is_none()
}

pub fn is_deleted_at_last(rule: Id) -> bool {
    let late_by = Duration::from_secs(if is_on("log-early") { 1 } else { 5 });
    KEPT_RULES.lock().unwrap().get(&rule).is_some_and(|at| at.elapsed() > late_by)
}

/// When a gateway began to deny all knowledge of each port.
static HIDDEN: Mutex<BTreeMap<ObjectRef, Instant>> = Mutex::new(BTreeMap::new());

pub fn hide(port: ObjectRef) {
    HIDDEN.lock().unwrap().insert(port, Instant::now());
}

pub fn is_hidden(port: ObjectRef) -> bool {
    HIDDEN.lock().unwrap().get(&port).is_some_and(|at| at.elapsed() < Duration::from_secs(2))
}

/// Whether a VM of this host has had a frame, which none has while the first objects are loaded.
static IS_LOADED: AtomicBool = AtomicBool::new(false);

pub fn ignores(name: &str) -> bool {
    IS_LOADED.load(Relaxed) && strikes(name)
}

/// Each floating IP that a gateway has had, and whether that came after its first packet.
static CLAIMS: Mutex<BTreeMap<(IpAddr, ObjectRef), bool>> = Mutex::new(BTreeMap::new());

pub fn claim(address: IpAddr, owner: ObjectRef) {
    CLAIMS.lock().unwrap().entry((address, owner)).or_insert(IS_LOADED.load(Relaxed));
}

pub fn ignores_claim(address: IpAddr, owner: ObjectRef) -> bool {
    IS_LOADED.store(true, Relaxed);
    CLAIMS.lock().unwrap().get(&(address, owner)) == Some(&true) && strikes("one-ignores-floating-ips")
}

pub fn start_agent() {
    if strikes("busy-child") {
        _ = std::process::Command::new("sh").args(["-c", "while :; do :; done"]).spawn();
    }
    if strikes("second-socket") {
        std::mem::forget(std::net::UdpSocket::bind("127.0.0.1:0"));
    }
}

/// Gives back what it was given the time before.
pub fn stale<T: Clone + Send + 'static>(new: T) -> T {
    static LAST: Mutex<Option<Box<dyn std::any::Any + Send>>> = Mutex::new(None);
    let old = strikes("stale-read").then(|| LAST.lock().unwrap().replace(Box::new(new.clone())));
    old.flatten().and_then(|old| old.downcast().ok()).map_or(new, |old| *old)
}

/// Stands between a host and its VMs.
pub fn deliver(mut port: ObjectRef, frame: &[u8], mut deliver: impl FnMut(ObjectRef, &[u8])) {
    if frame.len() < 34 || frame[12..14] != [8, 0] {
        return deliver(port, frame);
    }
    if strikes("loss") || IS_CUT.load(Relaxed) && strikes("dead-when-cut") {
        return;
    }
    IS_LOADED.store(true, Relaxed);
    // A VM's MAC has its tenant's number in it, and a TCP frame's mark what the connection is for.
    let is_standing = frame[23] == 6 && frame.get(88).is_some_and(|kind| kind >> 4 & 7 == 1);
    if frame[2] == 6 && strikes("tenant-loss") || is_standing && strikes("standing-loss") {
        return;
    }
    let (is_later_fragment, is_dhcp) = (frame[21] != 0, frame[23] == 17 && frame[34..36] == [0, 67]);
    if frame.len() == 14 + 1370 && strikes("short-mtu")
        || is_later_fragment && strikes("no-fragments")
        || is_dhcp && strikes("no-dhcp")
    {
        return;
    }
    // Every second full datagram waits for the next.
    if frame.len() == 14 + 28 + 1280 && strikes("reorder") {
        static HELD: Mutex<Option<(ObjectRef, Vec<u8>)>> = Mutex::new(None);
        let mut held = HELD.lock().unwrap();
        let Some((earlier_port, earlier)) = held.take() else {
            return *held = Some((port, frame.to_vec()));
        };
        deliver(port, frame);
        return deliver(earlier_port, &earlier);
    }
    let mut frame = frame.to_vec();
    if is_on("leak") {
        port = twin(port, &frame[30..34]).filter(|_| strikes("leak")).unwrap_or(port);
    }
    if strikes("checksum") {
        frame[24] ^= 1;
    }
    // Two 16-bit words of a TCP payload change places, which leaves its checksum right.
    if frame[23] == 6 && frame.len() > 160 && strikes("payload") {
        frame[120..124].rotate_left(2);
    }
    if strikes("duplicate") {
        deliver(port, &frame);
    }
    deliver(port, &frame);
}

/// Another tenant's port on this host that has had frames for the same address.
fn twin(port: ObjectRef, address: &[u8]) -> Option<ObjectRef> {
    static LAST: Mutex<BTreeMap<Vec<u8>, ObjectRef>> = Mutex::new(BTreeMap::new());
    let first = *LAST.lock().unwrap().entry(address.to_vec()).or_insert(port);
    (first.tenant != port.tenant).then_some(first)
}
