//! Reads `#[schema(..)]`, and says what to write where one is missing or wrong.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::{
    Attribute, Error, Ident, LitInt, Result, Token, parenthesized, parse::ParseStream,
    punctuated::Punctuated,
};

/// As `meshgate_schema::MUST_UNDERSTAND`, which a macro cannot name.
const MUST_UNDERSTAND: u32 = 1000;

const ON_A_MEMBER: &str = "write `#[schema(N)]`, `#[schema(N, must_understand)]`, \
                           `#[schema(unknown)]` or `#[schema(skip)]`";
const ON_A_TYPE: &str = "write `#[schema(closed)]`, `#[schema(skip_unknown)]` or \
                         `#[schema(reserved(N, ..))]`";

/// What a field or variant is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Numbered(u32),
    Unknown,
    Skipped,
}

/// What a reader does with a member that a newer release added.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Growth {
    Keeps,
    Skips,
    Closed,
}

impl ToTokens for Growth {
    fn to_tokens(&self, tokens: &mut TokenStream) {
        tokens.extend(match self {
            Self::Keeps => quote!(schema::Growth::Keeps),
            Self::Skips => quote!(schema::Growth::Skips),
            Self::Closed => quote!(schema::Growth::Closed),
        });
    }
}

/// All that the `#[schema(..)]` attributes of one type, field or variant say.
#[derive(Default)]
pub struct Attributes {
    role: Option<Role>,
    pub growth: Option<Growth>,
    pub reserved: Vec<u32>,
}

impl Attributes {
    pub fn of_type(attributes: &[Attribute], name: &Ident) -> Result<Self> {
        let found = Self::parse(attributes, ON_A_TYPE)?;
        if found.role.is_some() { Err(Error::new_spanned(name, ON_A_TYPE)) } else { Ok(found) }
    }

    /// A variant's `reserved` is about its own fields.
    pub fn of_member(attributes: &[Attribute]) -> Result<Self> {
        Self::parse(attributes, ON_A_MEMBER)
    }

    fn parse(attributes: &[Attribute], help: &str) -> Result<Self> {
        let mut found = Self::default();
        for attribute in attributes.iter().filter(|it| it.path().is_ident("schema")) {
            let mut must_understand = false;
            attribute.parse_args_with(|input: ParseStream| {
                while !input.is_empty() {
                    found.take_word(input, &mut must_understand, help)?;
                    input.parse::<Option<Token![,]>>()?;
                }
                Ok(())
            })?;
            let number = if let Some(Role::Numbered(number)) = found.role { number } else { 0 };
            if must_understand != (number > MUST_UNDERSTAND) {
                let text = "numbers above 1000, and only those, must be understood: write \
                            `#[schema(1001, must_understand)]`, or the next that is free";
                return Err(Error::new_spanned(attribute, text));
            }
        }
        Ok(found)
    }

    fn take_word(
        &mut self,
        input: ParseStream,
        must_understand: &mut bool,
        help: &str,
    ) -> Result<()> {
        if input.peek(LitInt) {
            self.role = Some(Role::Numbered(input.parse::<LitInt>()?.base10_parse()?));
            return Ok(());
        }
        let word: Ident = input.parse().map_err(|error| Error::new(error.span(), help))?;
        match word.to_string().as_str() {
            "must_understand" => *must_understand = true,
            "unknown" => self.role = Some(Role::Unknown),
            "skip" => self.role = Some(Role::Skipped),
            "closed" if help == ON_A_TYPE => self.growth = Some(Growth::Closed),
            "skip_unknown" if help == ON_A_TYPE => self.growth = Some(Growth::Skips),
            "reserved" => {
                let numbers;
                parenthesized!(numbers in input);
                for number in Punctuated::<LitInt, Token![,]>::parse_terminated(&numbers)? {
                    self.reserved.push(number.base10_parse()?);
                }
            }
            _ => return Err(Error::new_spanned(word, help)),
        }
        Ok(())
    }
}

/// The role of each member of one message or enum. Each must have a number of its own.
pub fn roles<'a>(
    members: impl Iterator<Item = (&'a Ident, &'a [Attribute])>,
    reserved: &[u32],
) -> Result<Vec<Role>> {
    let read = |(name, attributes)| Ok((name, Attributes::of_member(attributes)?.role));
    let members = members.map(read).collect::<Result<Vec<_>>>()?;
    let number = |role: &Option<Role>| if let Some(Role::Numbered(it)) = *role { it } else { 0 };
    let all = members.iter().map(|(_, role)| number(role)).chain(reserved.iter().copied());
    let mut free = all.filter(|&it| it < MUST_UNDERSTAND).max().unwrap_or(0);
    let (mut taken, mut errors) = ([reserved, &[0]].concat(), Vec::new());
    for (name, role) in &members {
        let problem = match *role {
            None => "has no number",
            Some(Role::Numbered(it)) if taken.contains(&it) => {
                "has a number that is taken or reserved"
            }
            Some(_) => {
                taken.push(number(role));
                continue;
            }
        };
        free += 1;
        let text = format!(
            "`{name}` {problem}: write `#[schema({free})]` above it, and run `make schema`"
        );
        errors.push(Error::new_spanned(name, text));
    }
    let roles = members.into_iter().filter_map(|(_, role)| role).collect();
    let error = errors.into_iter().reduce(|mut all, next| {
        all.combine(next);
        all
    });
    error.map_or(Ok(roles), Err)
}

/// The error for a type that does not say what its readers do with a newer release's members.
pub fn growth_is_unsaid(name: &Ident, is_enum: bool) -> Error {
    let keep = match is_enum {
        true => "a variant `#[schema(unknown)] Unknown(Unknown),`",
        false => "a field `#[schema(unknown)] unknown: Unknown,`",
    };
    let text = format!(
        "say what a reader of `{name}` does with members that a newer release adds. Write one of:\n\
         - {keep} which keeps them and writes them back. That is the choice for what is stored\n\
         - `#[schema(skip_unknown)]` under the derive, for a message that is read and never stored\n\
         - `#[schema(closed)]` under the derive, to refuse them. That is the choice for an enum without data"
    );
    Error::new_spanned(name, text)
}

#[cfg(test)]
mod tests {
    use syn::{DeriveInput, parse_quote};

    #[test]
    fn an_error_says_what_to_write() {
        let cases: [(DeriveInput, _); 8] = [
            (
                parse_quote!(
                    #[schema(closed)]
                    struct A {
                        #[schema(4)]
                        a: u32,
                        b: u32,
                    }
                ),
                "#[schema(5)]",
            ),
            (
                parse_quote!(
                    #[schema(closed)]
                    enum A {
                        #[schema(1)]
                        X,
                        #[schema(1)]
                        Y,
                    }
                ),
                "#[schema(2)]",
            ),
            (
                parse_quote!(
                    #[schema(closed, reserved(7))]
                    struct A {
                        #[schema(7)]
                        a: u32,
                    }
                ),
                "#[schema(8)]",
            ),
            (
                parse_quote!(
                    #[schema(closed)]
                    enum A {
                        #[schema(1, reserved(1))]
                        X { a: u32 },
                    }
                ),
                "#[schema(2)]",
            ),
            (
                parse_quote!(
                    #[schema(closed)]
                    struct A {
                        #[schema(1001)]
                        a: u32,
                    }
                ),
                "must_understand",
            ),
            (
                parse_quote!(
                    struct A {
                        #[schema(1)]
                        a: u32,
                    }
                ),
                "unknown: Unknown",
            ),
            (
                parse_quote!(
                    enum A {
                        #[schema(1)]
                        X,
                    }
                ),
                "#[schema(closed)]",
            ),
            (
                parse_quote!(
                    #[schema(closed)]
                    struct A {
                        #[schema(unknown)]
                        a: Unknown,
                    }
                ),
                "remove",
            ),
        ];
        for (input, advice) in cases {
            let said = crate::expand(input).unwrap_err().to_string();
            assert!(said.contains(advice), "{said}");
        }
    }
}
