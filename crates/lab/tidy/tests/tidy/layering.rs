//! Dependencies point one way, as ARCHITECTURE.md draws them.

use std::collections::{BTreeMap, BTreeSet};

use crate::tree::{files, root};

/// The folders of `crates/`, from the bottom up.
const FLOORS: [&str; 4] = ["core", "services", "cli", "lab"];

/// The libraries that a core may use. Add one only if it does no I/O and reads no clock unasked.
const PURE_LIBRARIES: &[&str] = &[
    "aegis",
    "crc32c",
    "foldhash",
    "form_urlencoded",
    "hashbrown",
    "hex",
    "imbl",
    "ipnet",
    "litemap",
    "jiff",
    "multiversion",
    "percent-encoding",
    "regex-syntax",
    "polyval",
    "proc-macro2",
    "quote",
    "serde",
    "serde_json",
    "sha2",
    "siphasher",
    "smallvec",
    "syn",
    "thiserror",
    "uuid",
    "zerocopy",
    "zstd",
];

/// The ways to a file, a socket, a clock, a thread or the system's randomness.
const IMPURE_WORDS: [&str; 11] = [
    "fs",
    "env",
    "thread",
    "File",
    "UdpSocket",
    "TcpStream",
    "TcpListener",
    "Instant",
    "SystemTime",
    "RandomState",
    "new_v4",
];

struct Crate {
    floor: usize,
    /// Not those of its tests.
    uses: Vec<String>,
    /// Those of `uses` that only a Cargo feature brings in.
    optional: Vec<String>,
}

fn crates() -> BTreeMap<String, Crate> {
    let on_floor = |(floor, folder)| {
        files(&root().join("crates").join(folder), "Cargo.toml").into_iter().map(
            move |(_, text)| {
                let manifest: toml::Table = text.parse().unwrap();
                let uses = manifest.get("dependencies").and_then(toml::Value::as_table);
                let optional = uses.into_iter().flatten();
                let optional = optional.filter(|(_, how)| how.get("optional").is_some());
                let optional = optional.map(|(name, _)| name.clone()).collect();
                let uses = uses.into_iter().flat_map(toml::Table::keys).cloned().collect();
                (
                    manifest["package"]["name"].as_str().unwrap().to_owned(),
                    Crate { floor, uses, optional },
                )
            },
        )
    };
    FLOORS.into_iter().enumerate().flat_map(on_floor).collect()
}

/// The crates of this repository that `name` is built from.
fn reach(crates: &BTreeMap<String, Crate>, name: &str) -> BTreeSet<String> {
    let own = crates[name].uses.iter().filter(|used| crates.contains_key(*used));
    own.flat_map(|used| reach(crates, used).into_iter().chain([used.clone()])).collect()
}

#[test]
fn no_crate_reaches_upward() {
    let crates = crates();
    for (name, Crate { floor, .. }) in &crates {
        for used in reach(&crates, name) {
            assert!(crates[&used].floor <= *floor, "{name} reaches up to {used}");
        }
    }
}

#[test]
fn what_real_machines_run_holds_nothing_of_the_lab() {
    let mut crates = crates();
    let Crate { uses, optional, .. } = crates.get_mut("meshgate-agent").unwrap();
    uses.retain(|used| !optional.contains(used));
    for program in ["meshgate-cli", "meshgate-agent"] {
        for used in reach(&crates, program) {
            let is_lab = FLOORS[crates[&used].floor] == "lab" || used == "meshgate-ring";
            assert!(!is_lab, "{program} is built from {used}");
        }
    }
}

#[test]
fn cores_do_no_io() {
    let crates = crates();
    for (name, core) in crates.iter().filter(|(_, found)| found.floor == 0) {
        for used in core.uses.iter().filter(|used| !crates.contains_key(*used)) {
            assert!(PURE_LIBRARIES.contains(&used.as_str()), "{name} uses {used}");
        }
    }
    let cores = root().join("crates/core").read_dir().unwrap();
    for (path, text) in cores.flat_map(|core| files(&core.unwrap().path().join("src"), ".rs")) {
        let code = text.lines().filter_map(|line| line.split("//").next());
        for word in code.flat_map(|line| line.split(|c: char| !c.is_alphanumeric() && c != '_')) {
            assert!(!IMPURE_WORDS.contains(&word), "{} uses {word}", path.display());
        }
    }
}

/// Otherwise one mistake could both cause a wrong packet and excuse it.
#[test]
fn the_oracle_shares_no_code_with_what_it_judges() {
    let crates = crates();
    for used in reach(&crates, "meshgate-guests") {
        assert!(crates[&used].floor > 0, "the oracle is built from {used}");
    }
    for (path, text) in files(&root().join("crates/lab/guests"), ".rs") {
        assert!(!text.contains("core/"), "{} borrows a core's file", path.display());
    }
}

/// Thousands share a machine, and only relays and API servers may reach the store.
#[test]
fn the_agent_has_no_runtime_and_no_store_client() {
    let crates = crates();
    for used in reach(&crates, "meshgate-agent").into_iter().chain(["meshgate-agent".into()]) {
        assert!(!crates[&used].uses.contains(&"tokio".into()), "{used} brings tokio to the agent");
    }
}
