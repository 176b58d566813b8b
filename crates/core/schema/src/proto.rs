//! Prints the `.proto` file that describes what the derived types write.

use std::{collections::BTreeMap, fmt};

use crate::{Error, Field, Message};

/// What a reader does with a field or variant that a newer release added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    /// It keeps it, and writes it back.
    Keeps,
    /// It drops it.
    Skips,
    /// It refuses the value.
    Closed,
}

/// A field or variant.
#[derive(Debug)]
pub struct Member {
    /// Its label and type.
    pub kind: String,
    /// Its name.
    pub name: &'static str,
    /// Its number.
    pub number: u32,
    /// Whether a message without it is refused.
    pub is_required: bool,
}

/// Decodes a message, and encodes it again.
pub type Rewrite = fn(&'static [u8]) -> Result<Vec<u8>, Error>;

/// A `.proto` file under construction.
#[derive(Debug, Default)]
pub struct Proto {
    /// Each as its lines.
    definitions: BTreeMap<String, String>,
    roots: BTreeMap<String, Rewrite>,
}

impl Proto {
    /// Adds a message that is stored or sent by itself, and all that it is made of.
    pub fn add<T: Message<'static>>(&mut self) -> &mut Self {
        let name = T::describe(self);
        self.roots.insert(name, |bytes| T::decode(bytes).map(|value| value.encode()));
        self
    }

    /// The messages that were given to [`add`](Self::add), by name.
    pub fn roots(&self) -> &BTreeMap<String, Rewrite> {
        &self.roots
    }

    /// Adds the type of a field, and describes the field.
    pub fn field<'a, T: Field<'a>>(&mut self, name: &'static str, number: u32) -> Member {
        Member { kind: T::describe_field(self), name, number, is_required: T::missing().is_err() }
    }

    /// The name of a derived type: `ModelPort` for `Port` in any module of `meshgate_model`.
    /// The messages between agents keep the names under which they were first published.
    pub fn name(module: &str, name: &str) -> String {
        let module = module.replace("meshgate_wire::peer", "meshgate_datapath");
        let in_crate = module.split("::").next().unwrap_or_default();
        camel_case(in_crate.trim_start_matches("meshgate_")) + name
    }

    /// Defines a message, and returns its name.
    pub fn message(
        &mut self,
        name: String,
        growth: Growth,
        reserved: &[u32],
        fields: &[Member],
    ) -> String {
        self.define("message", name, Some(growth), reserved, lines(fields, "  "))
    }

    /// Defines a message that holds one of `variants`, and returns its name.
    pub fn oneof(
        &mut self,
        name: String,
        growth: Growth,
        reserved: &[u32],
        variants: &[Member],
    ) -> String {
        let body = format!("  oneof kind {{\n{}  }}\n", lines(variants, "    "));
        self.define("message", name, Some(growth), reserved, body)
    }

    /// Defines an enum, and returns its name. Protobuf wants a zero, which is never written.
    pub fn enumeration(
        &mut self,
        name: String,
        default: Option<u32>,
        reserved: &[u32],
        variants: &[(&'static str, u32)],
    ) -> String {
        let line = |&(variant, number): &(&str, u32)| {
            let note = if default == Some(number) { " // default" } else { "" };
            format!("  {name}_{variant} = {number};{note}\n")
        };
        let body = [("Unspecified", 0)].iter().chain(variants).map(line).collect();
        self.define("enum", name, Some(Growth::Closed), reserved, body)
    }

    /// A tuple never grows, because its name would change.
    pub(crate) fn tuple(&mut self, parts: &[Member]) -> String {
        let types: Vec<_> = parts.iter().map(|part| camel_case(&part.kind)).collect();
        let name = format!("TupleOf{}", types.join("And"));
        // Two types may look alike here, of which only one is required.
        let lines = parts.iter().map(|part| line(part, "  ", false)).collect();
        self.define("message", name, None, &[], lines)
    }

    fn define(
        &mut self,
        keyword: &str,
        name: String,
        growth: Option<Growth>,
        reserved: &[u32],
        body: String,
    ) -> String {
        let note = growth.map_or("", |growth| match growth {
            Growth::Keeps => " // keeps unknown",
            Growth::Skips => " // skips unknown",
            Growth::Closed => " // closed",
        });
        let reserved: String = reserved.iter().map(|it| format!("  reserved {it};\n")).collect();
        let text = format!("{keyword} {name} {{{note}\n{reserved}{body}}}\n");
        let earlier = self.definitions.insert(name.clone(), text.clone());
        debug_assert!(earlier.is_none_or(|it| it == text), "two types are called {name}");
        name
    }
}

fn lines(members: &[Member], indent: &str) -> String {
    members.iter().map(|member| line(member, indent, member.is_required)).collect()
}

fn line(Member { kind, name, number, .. }: &Member, indent: &str, is_required: bool) -> String {
    // Lists are not packed, which proto3 would otherwise assume of numbers.
    let is_packable = kind.starts_with("repeated uint") || kind.starts_with("repeated int");
    let options = if is_packable { " [packed = false]" } else { "" };
    let note = if is_required { " // required" } else { "" };
    format!("{indent}{kind} {name} = {number}{options};{note}\n")
}

fn camel_case(text: &str) -> String {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric());
    words.filter_map(|word| Some(word.get(..1)?.to_uppercase() + word.get(1..)?)).collect()
}

impl fmt::Display for Proto {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("syntax = \"proto3\";\n\npackage meshgate;\n")?;
        self.definitions.values().try_for_each(|definition| write!(f, "\n{definition}"))
    }
}
