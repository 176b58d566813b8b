//! What the benchmarks of relays share: real relays on a real store, which they fill themselves.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/store/members.rs"]
pub mod members;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};

use members::Members;
use meshgate_model::*;
use meshgate_pki::Authority;
use meshgate_store::Store;

pub fn authority() -> Authority {
    Authority::fleet(&meshgate_pki::Secret::new("bench")).unwrap()
}

pub fn host(n: usize) -> HostRef {
    HostRef { id: HostId(n as u64 + 1), tunnel: (Ipv4Addr::from(n as u32), 6081).into() }
}

pub fn vm(id: usize, on: HostRef) -> (u64, Object) {
    let address = IpAddr::from(Ipv4Addr::from(id as u32));
    let port = Port {
        fixed_ips: [FixedIp { subnet: Id(0), address }].into(),
        binding: Some(Binding { host: on, generation: Generation(1) }),
        detail: Some(Box::default()),
        ..Port::default()
    };
    (id as u64 + 1, Object::Port(port))
}

pub fn change(
    tenant: TenantId,
    version: u64,
    objects: impl IntoIterator<Item = (u64, Object)>,
) -> Change {
    let written = Version(version);
    let record = |object| Record { object: Some(object), written, ..Record::default() };
    let records = objects.into_iter().map(|(id, object)| (Id(id), Some(record(object)))).collect();
    Change { tenant, head: Head { version: written, ..Head::default() }, records }
}

pub async fn save(store: &Store, changes: Vec<Change>) {
    let transaction = Transaction { changes, ..Transaction::default() };
    loop {
        match store.commit(&transaction).await {
            Outcome::Saved(_) => return,
            Outcome::Refused(Refusal::NoMajority) => {}
            outcome => panic!("{outcome:?}"),
        }
    }
}

/// `MESHGATE_RELAY` may name another build of `meshgate`, to compare with.
pub fn start_relay(members: &Members, address: SocketAddr) -> Child {
    let program = std::env::var_os("MESHGATE_RELAY");
    let mut command = Command::new(program.unwrap_or(env!("CARGO_BIN_EXE_meshgate").into()));
    command.args(["relay", "--listen", &address.to_string(), "--store"]);
    command.arg(members.args().store.join(","));
    command.arg("--credentials").arg(members.path("relay"));
    command.arg("--store-credentials").arg(members.path("credentials")).stderr(Stdio::null());
    meshgate_sys::die_with_parent(&mut command).spawn().unwrap()
}

pub fn cpu_s(process: &Child) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", process.id())).unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

pub fn resident_mib(process: &Child) -> u64 {
    let statm = std::fs::read_to_string(format!("/proc/{}/statm", process.id())).unwrap();
    statm.split(' ').nth(1).unwrap().parse::<u64>().unwrap() / 256
}
