//! Reads the `.proto` text that `meshgate_schema` prints.

use std::collections::{BTreeMap, BTreeSet};

/// Messages and enums, by name.
pub type Schema<'a> = BTreeMap<&'a str, Definition<'a>>;

#[derive(Default)]
pub struct Definition<'a> {
    pub is_enum: bool,
    pub is_oneof: bool,
    /// What readers do with unknown members: `closed`, `keeps unknown` or `skips unknown`.
    pub growth: &'a str,
    pub reserved: BTreeSet<u32>,
    pub members: BTreeMap<u32, Member<'a>>,
}

#[derive(PartialEq, Eq)]
pub struct Member<'a> {
    /// All before the `=`: its label, type and name.
    pub text: &'a str,
    /// `required`, `default` or nothing.
    pub note: &'a str,
}

impl<'a> Member<'a> {
    /// Empty for a variant of an enum.
    pub fn kind(&self) -> &'a str {
        let (kind, _name) = self.text.rsplit_once(' ').unwrap_or_default();
        kind.trim_start_matches("optional ").trim_start_matches("repeated ")
    }
}

pub fn parse(text: &str) -> Schema<'_> {
    let (mut schema, mut name) = (Schema::new(), "");
    for line in text.lines().skip_while(|line| !line.starts_with("package")) {
        let (code, note) = line.trim().split_once(" // ").unwrap_or((line.trim(), ""));
        let code = code.trim_end_matches(';').trim_end_matches(" [packed = false]");
        match code.split(' ').collect::<Vec<_>>()[..] {
            [keyword @ ("message" | "enum"), named, "{"] => {
                name = named;
                let is_enum = keyword == "enum";
                schema.insert(name, Definition { is_enum, growth: note, ..Definition::default() });
            }
            ["oneof", ..] => schema.get_mut(name).unwrap().is_oneof = true,
            ["reserved", number] => {
                schema.get_mut(name).unwrap().reserved.insert(number.parse().unwrap());
            }
            [.., "=", number] => {
                let member = Member { text: code.split_once(" = ").unwrap().0, note };
                schema.get_mut(name).unwrap().members.insert(number.parse().unwrap(), member);
            }
            _ => {}
        }
    }
    schema
}

/// `root` and all the definitions that it is made of.
pub fn parts<'a>(schema: &Schema<'a>, root: &'a str) -> BTreeSet<&'a str> {
    let Some(definition) = schema.get(root) else { return BTreeSet::new() };
    let inner = definition.members.values().flat_map(|member| parts(schema, member.kind()));
    inner.chain([root]).collect()
}
