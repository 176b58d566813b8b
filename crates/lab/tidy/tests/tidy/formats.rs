//! Stored records and streams may grow, but what they hold already may not change its meaning.
//!
//! `docs/schema.proto` is generated from the Rust types. `make schema` writes it again, and refuses
//! a change that the last release, whose schema is in `tests/formats`, could not work with.

use std::{
    io::Write,
    process::{Command, Stdio},
};

use meshgate_model::{Host, HostRole, Id, Object, ObjectRef, Revision, Snapshot, TenantId};
use meshgate_neutron::Resource;
use meshgate_schema::{MUST_UNDERSTAND, Message, Proto};
use meshgate_sync::follow::log;
use meshgate_wire::stream::{
    Batch, EntryList, FromAgent, FromApi, RelayCall, RelayProbe, ToAgent, ToApi,
};

use crate::{
    fixtures::running_releases,
    proto::{parse, parts},
    tree::root,
};

const FILE: &str = "docs/schema.proto";
const HEADING: &str = "\
// What Meshgate stores and streams. `make schema` generates this from the Rust types.
// A reader that does not know a field above 1000 must refuse the message. The comment after each name
// says what it does with any other. It refuses a message that lacks a `required` field.

";

pub fn stored() -> Proto {
    let mut proto = Proto::default();
    proto.add::<Snapshot>().add::<Resource>();
    meshgate_writer::describe_global_keys(&mut proto);
    proto
}

pub fn described() -> Proto {
    let mut proto = stored();
    proto.add::<meshgate_wire::proxy::ToProxy>().add::<meshgate_wire::proxy::FromProxy>();
    proto.add::<meshgate_wire::web::ToSupervisor>().add::<meshgate_wire::web::Reports>();
    proto.add::<EntryList>().add::<FromAgent>().add::<ToAgent>().add::<FromApi>().add::<ToApi>();
    meshgate_datapath::describe_formats(&mut proto);
    proto
}

/// Each reason why releases with these two schemas could not work together, with its cure.
fn breaks(old: &str, new: &str) -> Vec<String> {
    let (old, new, mut found) = (parse(old), parse(new), Vec::new());
    // A definition may go, because whatever referred to it must have been reserved or changed.
    for (name, old, new) in old.iter().filter_map(|(name, old)| Some((name, old, new.get(name)?))) {
        let mut say = |what: String| found.push(format!("{name}: {what}"));
        if old.growth == "closed" && new.growth != "closed" {
            say("it must stay closed".into());
        }
        for number in old.reserved.difference(&new.reserved) {
            say(format!("{number} must stay reserved"));
        }
        for (number, was) in &old.members {
            let (text, is_reserved) = (was.text, new.reserved.contains(number));
            match new.members.get(number) {
                Some(now) if now == was => {}
                Some(_) => say(format!(
                    "`{text} = {number}` has changed. Give the new one a new number. \
                     If you only renamed it, rename it in the last release's schema too"
                )),
                None if was.note == "required" => say(format!("older readers require `{text}`")),
                None if is_reserved => {}
                None => say(format!("`{text}` is gone; write #[schema(reserved({number}))]")),
            }
        }
        for (&number, new) in new.members.iter().filter(|(it, _)| !old.members.contains_key(it)) {
            if new.note == "required" {
                say(format!(
                    "what is written already lacks `{}`. Put it in an Option, \
                     or use a new enum that has a #[default]",
                    new.text
                ));
            } else if old.growth == "closed" && number <= MUST_UNDERSTAND {
                say(format!(
                    "it is closed, so older readers refuse `{}`. Number it from \
                     #[schema(1001, must_understand)], and raise Formats::SUPPORTED",
                    new.text
                ));
            }
        }
    }
    found
}

#[test]
fn the_schema_only_grows() {
    let (path, new) = (root().join(FILE), format!("{HEADING}{}", described()));
    for released in running_releases().iter().map(|it| it.join("schema.proto")) {
        let breaks = breaks(&std::fs::read_to_string(&released).unwrap(), &new);
        assert!(breaks.is_empty(), "against {}:\n{}", released.display(), breaks.join("\n"));
    }
    if std::env::var_os("MESHGATE_WRITE_SCHEMA").is_some() {
        return std::fs::write(path, new).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == new,
        "the schema has grown; run `make schema`"
    );
}

#[test]
fn each_way_to_break_the_schema_is_noticed() {
    let schema =
        |growth: &str, body: &str| format!("package a;\nmessage A {{ // {growth}\n{body}\n}}");
    let (keeps, up, address) = ("keeps unknown", "bool up = 1;", "bytes at = 1; // required");
    for (growth, old, new, is_allowed) in [
        (keeps, up, "bool up = 1;\nbool on = 2;", true),
        (keeps, up, "bool up = 2;", false),
        (keeps, up, "uint32 up = 1;", false),
        (keeps, up, "bool up = 1;\nFamily family = 2; // required", false),
        (keeps, up, "", false),
        (keeps, up, "reserved 1;", true),
        (keeps, "reserved 1;", up, false),
        (keeps, address, "reserved 1;", false),
        ("closed", up, "bool up = 1;\nbool on = 2;", false),
        ("closed", up, "bool up = 1;\nbool on = 1001;", true),
    ] {
        let breaks = breaks(&schema(growth, old), &schema(growth, new));
        assert_eq!(breaks.is_empty(), is_allowed, "{growth}: {old} to {new}");
    }
    assert!(!breaks(&schema("closed", up), &schema(keeps, up)).is_empty());
}

/// An API server reads a record, edits it and writes it back. A relay passes objects on.
#[test]
fn nothing_that_is_stored_drops_what_a_newer_release_added() {
    let proto = stored();
    let text = proto.to_string();
    let schema = parse(&text);
    let all: Vec<_> = proto.roots().keys().flat_map(|root| parts(&schema, root)).collect();
    assert!(all.contains(&"NeutronCommon") && all.contains(&"ModelBinding"));
    for name in all {
        assert_ne!(schema[name].growth, "skips unknown", "give {name} an `unknown`, or close it");
    }
}

#[test]
fn protoc_reads_a_record_by_the_published_schema() {
    if !meshgate_testkit::has_programs(&["protoc"]) {
        return;
    }
    let (tunnel, role) = (([65, 66, 67, 68], 0x4546).into(), HostRole::Gateway);
    let host = Object::Host(Host::new("gw", tunnel, role));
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
    let relay = ([10, 0, 0, 1], 7).into();
    let probe = RelayProbe {
        nonce: 5,
        revision: Revision(3),
        stale_ms: 6,
        is_starved: true,
        lacks_api: false,
        has_line: false,
        follows: Some(relay),
        zone: Default::default(),
    }
    .encode();
    let call = RelayCall { relay, revision: Revision(3) }.encode();
    let mut logged = log::header(9);
    let batch = Batch { revision: Revision(3), stale_ms: 8, confirm: true, ..Batch::default() };
    log::put_record(&mut logged, &batch);
    assert_eq!(uuid.to_string(), "fc9d4cc3-bb0e-8408-b506-1366d65a89e1");
    assert_eq!(
        hex::encode(probe),
        "4d474232050000000000000003000000000000000600000001\
         00000000000000000000ffff0a0000010700"
    );
    assert_eq!(hex::encode(call), "4d474331030000000000000000000000000000000000ffff0a0000010700");
    assert_eq!(hex::encode(logged), "4d474c4f47320900000000000000060000000803100818017e924afa");
}
