//! Prints the `.proto` file that describes what the derived types write.

use std::{collections::BTreeMap, fmt};

use crate::Value;

/// A field or variant: its type, its name and its number.
type Member = (String, &'static str, u32);

/// A `.proto` file under construction. Each definition is kept as its lines.
#[derive(Debug, Default)]
pub struct Proto(BTreeMap<String, String>);

impl Proto {
    /// Adds a type and all that it is made of.
    pub fn add<'a, T: Value<'a>>(&mut self) -> &mut Self {
        T::describe(self);
        self
    }

    /// The name of a derived type: `ModelPort` for `Port` in any module of `meshgate_model`.
    pub fn name(module: &str, name: &str) -> String {
        let in_crate = module.split("::").next().unwrap_or_default();
        camel_case(in_crate.trim_start_matches("meshgate_")) + name
    }

    /// Defines a message, and returns its name.
    pub fn message(&mut self, name: String, fields: &[Member]) -> String {
        self.define("message", name, lines(fields, "  "))
    }

    /// Defines a message that holds one of `variants`, and returns its name.
    pub fn oneof(&mut self, name: String, variants: &[Member]) -> String {
        self.define("message", name, format!("  oneof kind {{\n{}  }}\n", lines(variants, "    ")))
    }

    /// Defines an enum, and returns its name. Protobuf wants a zero, which is never written.
    pub fn enumeration(&mut self, name: String, variants: &[(&'static str, u32)]) -> String {
        let variants = [("Unspecified", 0)].iter().chain(variants);
        let body = variants.map(|(variant, number)| format!("  {name}_{variant} = {number};\n"));
        let body = body.collect();
        self.define("enum", name, body)
    }

    pub(crate) fn tuple(&mut self, parts: &[Member]) -> String {
        let types: Vec<_> = parts.iter().map(|(kind, ..)| camel_case(kind)).collect();
        self.message(format!("TupleOf{}", types.join("And")), parts)
    }

    fn define(&mut self, keyword: &str, name: String, body: String) -> String {
        let text = format!("{keyword} {name} {{\n{body}}}\n");
        let earlier = self.0.insert(name.clone(), text.clone());
        debug_assert!(earlier.is_none_or(|it| it == text), "two types are called {name}");
        name
    }
}

fn lines(members: &[Member], indent: &str) -> String {
    let line = |(kind, name, number): &Member| {
        // Lists are not packed, which proto3 would otherwise assume of numbers.
        let is_packable = kind.starts_with("repeated uint") || kind.starts_with("repeated int");
        let options = if is_packable { " [packed = false]" } else { "" };
        format!("{indent}{kind} {name} = {number}{options};\n")
    };
    members.iter().map(line).collect()
}

fn camel_case(text: &str) -> String {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric());
    words.filter_map(|word| Some(word.get(..1)?.to_uppercase() + word.get(1..)?)).collect()
}

impl fmt::Display for Proto {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("syntax = \"proto3\";\n\npackage meshgate;\n")?;
        self.0.values().try_for_each(|definition| write!(f, "\n{definition}"))
    }
}
