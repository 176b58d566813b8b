//! Reads stored bytes as another release would, by the `schema.proto` that it printed.
//!
//! A protobuf library would not serve: what a reader refuses is in that file's comments.

use std::collections::BTreeMap;

use meshgate_schema::{Fields, MUST_UNDERSTAND, Raw};

#[derive(Default)]
struct Type {
    is_enum: bool,
    is_closed: bool,
    /// By number, each with its type and its name.
    members: BTreeMap<u32, (&'static str, &'static str)>,
}

pub struct Schema(BTreeMap<&'static str, Type>);

impl Schema {
    pub fn parse(text: &'static str) -> Self {
        let (mut types, mut current) = (BTreeMap::<_, Type>::new(), "");
        for line in text.lines() {
            let words = Vec::from_iter(
                line.split([' ', ';']).filter(|it| !["", "optional", "repeated"].contains(it)),
            );
            if let [keyword @ ("message" | "enum"), name, "{", ..] = words[..] {
                let (is_enum, is_closed) = (keyword == "enum", line.ends_with("closed"));
                types.insert(name, Type { is_enum, is_closed, ..Type::default() });
                current = name;
            } else if let Some([name, _, number]) = words.windows(3).find(|it| it[1] == "=")
                && let Ok(number) = number.parse()
            {
                types.entry(current).or_default().members.insert(number, (words[0], name));
            }
        }
        Self(types)
    }

    /// A member in a message of that type which this schema's readers refuse, by its name in the `newer` one.
    pub fn refused(&self, name: &str, bytes: &[u8], newer: &Self) -> Option<String> {
        let message = self.0.get(name)?;
        Fields(bytes).flatten().find_map(|field| {
            let Some(&(inner, _)) = message.members.get(&field.number) else {
                let is_refused = message.is_closed || field.number > MUST_UNDERSTAND;
                return is_refused.then(|| newer.member(name, field.number));
            };
            match field.value {
                Raw::Bytes(bytes) => self.refused(inner, bytes, newer),
                Raw::Varint(_) => {
                    let (known, number) =
                        (self.0.get(inner).filter(|it| it.is_enum)?, field.value.number().ok()?);
                    (!known.members.contains_key(&number)).then(|| newer.member(inner, number))
                }
            }
        })
    }

    fn member(&self, of: &str, number: u32) -> String {
        let member = self.0.get(of).and_then(|it| it.members.get(&number));
        member.map_or_else(|| format!("field {number} of {of}"), |(_, name)| (*name).to_owned())
    }
}
