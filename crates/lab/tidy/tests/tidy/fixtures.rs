//! Every release reads what each earlier one wrote. `tests/formats` has a folder for each.
//!
//! The stream and state messages there are made up from the schema, with every field and variant set,
//! so they need no upkeep. The backup and the config log come from a running cluster, and
//! `crates/cli/tests/commands/earlier_release.rs` restores the one.

use std::{fmt::Write, fs, path::PathBuf};

use meshgate_model::{Format, Formats};
use meshgate_schema::{put_delimited, put_varint};
use meshgate_sync::follow::log::{Replay, RollbackGuard};

use crate::{
    formats::{described, stored},
    proto::{Schema, parse},
    tree::root,
};

const ADVICE: &str = "Until a version is released, `make formats` writes its fixtures again.";

fn releases() -> Vec<PathBuf> {
    let all = fs::read_dir(root().join("tests/formats")).unwrap().map(|it| it.unwrap().path());
    let releases: Vec<_> = all.filter(|path| path.is_dir()).collect();
    assert!(!releases.is_empty());
    releases
}

/// The version and the format of each release, oldest first.
fn released() -> Vec<(String, u16)> {
    let text = fs::read_to_string(root().join("tests/formats/releases.txt")).unwrap();
    let rows = text.lines().filter(|line| !line.starts_with('#'));
    let rows = rows.map(|line| Vec::from_iter(line.split(' ')));
    rows.map(|row| (row[0].to_owned(), row[1].parse().unwrap())).collect()
}

/// The folders of the releases that this version runs beside.
pub fn running_releases() -> Vec<PathBuf> {
    let spoken = released().into_iter().filter(|it| Format(it.1) >= Formats::SUPPORTED.oldest);
    spoken.map(|it| root().join("tests/formats").join(it.0)).collect()
}

#[test]
fn each_release_has_its_fixtures_and_the_last_ones_format_is_spoken() {
    for (version, _) in released() {
        assert!(root().join("tests/formats").join(version).join("backup").exists());
    }
    let last = Format(released().pop().unwrap().1);
    assert!((Formats::SUPPORTED.oldest..=Formats::SUPPORTED.newest).contains(&last));
}

/// Encodings of a message that together have every field and variant, at any depth.
fn samples(schema: &Schema, name: &str) -> Vec<Vec<u8>> {
    // A rule's `ipv6_group` goes only with the prefix `::/0`, and its `is_ipv6` with an address group. The backups have both.
    let members = schema[name]
        .members
        .iter()
        .filter(|(number, _)| !matches!((name, **number), ("ModelRule", 7 | 8)));
    let members: Vec<_> = members.map(|(&number, it)| fields(schema, it.kind(), number)).collect();
    if schema[name].is_oneof {
        return members.concat();
    }
    let count = members.iter().map(Vec::len).max().unwrap_or(1);
    let sample =
        |n: usize| members.iter().flat_map(|field| field[n % field.len()].clone()).collect();
    (0..count).map(sample).collect()
}

/// The same for one field.
fn fields(schema: &Schema, kind: &str, number: u32) -> Vec<Vec<u8>> {
    let varint = |value: u32| {
        let mut out = Vec::new();
        put_varint(number, value.into(), &mut out);
        out
    };
    let bytes = |value: &[u8]| {
        let mut out = Vec::new();
        put_delimited(number, &mut out, |out| out.extend(value));
        out
    };
    let layout = kind.trim_start_matches("bytes /* ").trim_end_matches(" */");
    match (schema.get(kind), layout) {
        (Some(it), _) if it.is_enum => it.members.keys().skip(1).copied().map(varint).collect(),
        (Some(_), _) => samples(schema, kind).iter().map(|message| bytes(message)).collect(),
        (_, "bool") => vec![varint(1)],
        (_, "uint32" | "uint64" | "int64") => vec![varint(number % 100 + 1)],
        (_, "string" | "bytes") => vec![bytes(b"text")],
        (_, "IP") => vec![bytes(&[192, 0, 2, 1])],
        (_, "IP, length") => vec![bytes(&[192, 0, 2, 0, 24])],
        (_, "IP, port") => vec![bytes(&[192, 0, 2, 1, 1, 187])],
        (_, "UUID" | "16, big-endian") => vec![bytes(&[7; 16])],
        (_, length) => vec![bytes(&vec![7; length.parse().expect(kind)])],
    }
}

/// A line for each sample: the message's name, and its bytes in hexadecimal.
fn sample_lines() -> String {
    let (proto, mut lines) = (described(), String::new());
    let text = proto.to_string();
    for name in proto.roots().keys() {
        for sample in samples(&parse(&text), name) {
            writeln!(lines, "{name} {}", hex::encode(sample)).unwrap();
        }
    }
    lines
}

/// What is wrong with each line that this release cannot read. If `exactly`, it must also write the
/// same bytes back.
fn misread(lines: &str, exactly: bool) -> Vec<String> {
    let proto = described();
    let check = |line: &str| {
        let (name, bytes) = line.split_once(' ').unwrap();
        let bytes = &*hex::decode(bytes).unwrap().leak();
        match proto.roots().get(name).map(|rewrite| rewrite(bytes)) {
            None => Some(format!("{name} is gone")),
            Some(Err(error)) => Some(format!("{line}: {error}")),
            Some(Ok(again)) => (exactly && again != bytes).then(|| format!("{line} is changed")),
        }
    };
    lines.lines().filter_map(check).collect()
}

#[test]
fn the_messages_of_every_release_are_read() {
    if std::env::var_os("MESHGATE_WRITE_FIXTURES").is_some() {
        let folder = root().join("tests/formats").join(env!("CARGO_PKG_VERSION"));
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("messages.txt"), sample_lines()).unwrap();
        fs::write(folder.join("schema.proto"), described().to_string()).unwrap();
    }
    let stored = stored();
    for release in releases() {
        let lines = fs::read_to_string(release.join("messages.txt")).unwrap();
        // No earlier release runs beside this one, so only what it stored must be read.
        let is_running =
            running_releases().contains(&release) || release.ends_with(env!("CARGO_PKG_VERSION"));
        let is_stored = |line: &str| stored.roots().contains_key(line.split(' ').next().unwrap());
        let lines = Vec::from_iter(lines.lines().filter(|line| is_running || is_stored(line)));
        let wrong = misread(&lines.join("\n"), false);
        assert!(wrong.is_empty(), "{}: {wrong:#?}\n{ADVICE}", release.display());
    }
}

#[test]
fn the_published_schema_describes_the_bytes_and_a_bad_line_is_noticed() {
    assert_eq!(misread(&sample_lines(), true), [""; 0]);
    assert_eq!(misread("WireToAgent 0801\nWireNothing 00", false).len(), 2);
}

#[test]
fn the_config_log_of_every_release_is_read() {
    for release in releases() {
        let failure = format!("{}. {ADVICE}", release.display());
        let bytes = fs::read(release.join("config.log")).expect(&failure);
        let guard = RollbackGuard::for_saved_log("host-0", &bytes).expect(&failure);
        let replay = Replay::read(&bytes, guard).expect(&failure);
        assert_eq!(replay.good_bytes, bytes.len(), "{failure}");
        let updates = replay.batches.iter().flat_map(|batch| &batch.updates);
        let objects = updates.flat_map(|update| update.entries());
        assert!(objects.filter_map(|entry| entry.object().expect(&failure)).count() > 10);
    }
}
