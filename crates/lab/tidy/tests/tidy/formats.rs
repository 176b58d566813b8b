//! Stored records and streams may grow, but what they hold already may not change its meaning.
//!
//! `docs/schema.proto` is generated from the Rust types. `make schema` writes it again, and refuses
//! unless the old file's fields all keep their numbers and types.

use std::{
    collections::BTreeSet,
    io::Write,
    process::{Command, Stdio},
};

use meshgate_model::{
    Host, HostRole, Id, Object, ObjectRef, Revision, Snapshot, TenantId, Unknown,
};
use meshgate_neutron::Resource;
use meshgate_schema::{Message, Proto};
use meshgate_sync::follow::log;
use meshgate_wire::stream::{Batch, EntryList, FromAgent, FromApi, RelayProbe, ToAgent, ToApi};

use crate::tree::root;

const FILE: &str = "docs/schema.proto";
const HEADING: &str = "\
// What Meshgate stores and streams. `make schema` generates this from the Rust types.
// A reader that does not know a field above 1000 must refuse the message. It keeps or skips any other.

";

fn generated() -> String {
    let mut proto = Proto::default();
    proto.add::<Snapshot>().add::<Resource>().add::<EntryList>();
    proto.add::<FromAgent>().add::<ToAgent>().add::<FromApi>().add::<ToApi>();
    meshgate_writer::describe_global_keys(&mut proto);
    meshgate_datapath::describe_formats(&mut proto);
    format!("{HEADING}{proto}")
}

/// Each field or variant, after the first line of its message or enum.
fn members(schema: &str) -> BTreeSet<(&str, &str)> {
    let definitions = schema.split("\n\n").filter_map(|text| text.split_once('\n'));
    let members = definitions.flat_map(|(name, body)| body.lines().map(move |line| (name, line)));
    members.filter(|(_, line)| line.contains(" = ")).collect()
}

#[test]
fn the_schema_only_grows() {
    let (path, new) = (root().join(FILE), generated());
    let old = std::fs::read_to_string(&path).unwrap_or_default();
    let lost: Vec<_> = members(&old).difference(&members(&new)).copied().collect();
    assert!(
        lost.is_empty(),
        "these would no longer be read as they were written: {lost:#?}\n\
         Add fields and variants at the end. If you only renamed one, rename it in {FILE} too."
    );
    if std::env::var_os("MESHGATE_WRITE_SCHEMA").is_some() {
        return std::fs::write(path, new).unwrap();
    }
    assert!(old == new, "the schema has grown; run `make schema`");
}

#[test]
fn a_field_that_moves_is_noticed() {
    let (old, moved) = ("message A {\n  bool up = 1;\n}\n", "message A {\n  bool up = 2;\n}\n");
    assert!(!members(old).is_subset(&members(moved)));
    assert!(members(&generated()).contains(&("message ModelNetwork {", "  uint32 mtu = 2;")));
}

#[test]
fn protoc_reads_a_record_by_the_published_schema() {
    if !meshgate_testkit::has_programs(&["protoc"]) {
        return;
    }
    let (tunnel, role) = (([65, 66, 67, 68], 0x4546).into(), HostRole::Gateway);
    let host = Object::Host(Host { name: "gw".into(), tunnel, role, unknown: Unknown::NONE });
    let mut protoc = Command::new("protoc");
    protoc.args(["--decode=meshgate.ModelRecord", FILE]).current_dir(root());
    let mut protoc = protoc.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    protoc.stdin.take().unwrap().write_all(&Resource::from(host).to_record().encode()).unwrap();
    let text = String::from_utf8(protoc.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(
        text.split_whitespace().collect::<Vec<_>>().join(" "),
        r#"object { Host { name: "gw" tunnel: "ABCDEF" role: ModelHostRole_Gateway } }"#
    );
}

/// Clients keep ids, and agents of two releases share probes and logs.
#[test]
fn what_has_no_schema_never_changes() {
    let uuid = ObjectRef { tenant: TenantId::of_project("red"), id: Id(4) }.uuid();
    let probe = RelayProbe { nonce: 5, revision: Revision(3), stale_ms: 6 }.encode();
    let mut logged = log::header(9);
    let batch = Batch {
        revision: Revision(3),
        stale_ms: 8,
        confirm: true,
        current: false,
        updates: Vec::new(),
    };
    log::put_record(&mut logged, &batch);
    assert_eq!(uuid.to_string(), "fc9d4cc3-bb0e-8408-b506-1366d65a89e1");
    assert_eq!(hex::encode(probe), "4d4742310500000000000000030000000000000006000000");
    assert_eq!(hex::encode(logged), "4d474c4f47320900000000000000060000000803100818017e924afa");
}
