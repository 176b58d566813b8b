//! `#[derive(Schema)]`. See `meshgate_schema` for what it means.

mod enums;
mod fields;

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Attribute, Data, DeriveInput, Error, Lifetime, Result, parse_quote};

use self::fields::Members;

/// Implements `Value`, and `Message` too unless the type is a wrapper or an enum without data.
#[proc_macro_derive(Schema, attributes(schema))]
pub fn derive(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    syn::parse(input).and_then(expand).unwrap_or_else(Error::into_compile_error).into()
}

/// The bodies of the methods that differ between one message and another.
struct MessageImpl {
    encode: TokenStream,
    decode: TokenStream,
    describe: TokenStream,
    /// What a missing field of this type means.
    zero: TokenStream,
}

enum Impl {
    Message(MessageImpl),
    /// All the methods of `Value`.
    Value(TokenStream),
}

fn expand(input: DeriveInput) -> Result<TokenStream> {
    let name = input.ident.to_string();
    let life: Lifetime =
        input.generics.lifetimes().next().map_or(parse_quote!('bytes), |it| it.lifetime.clone());
    let made = match &input.data {
        Data::Struct(data) if is_wrapper(&data.fields) => wrapper(&data.fields, &life),
        Data::Struct(data) => structure(&Members::of(&data.fields)?, &name),
        Data::Enum(data) => enums::expand(data, &name, &life)?,
        Data::Union(_) => return Err(Error::new_spanned(input, "use a struct or an enum")),
    };
    let (ident, (_, generics, _)) = (&input.ident, input.generics.split_for_impl());
    let (value, message) = match made {
        Impl::Value(methods) => (methods, None),
        Impl::Message(MessageImpl { encode, decode, describe, zero }) => (
            quote! {
                fn put(&self, number: u32, out: &mut Vec<u8>) {
                    schema::put_delimited(number, out, |out| schema::Message::encode_to(self, out));
                }
                fn take(raw: schema::Raw<#life>) -> Result<Self, schema::Error> {
                    schema::Message::decode(raw.bytes()?)
                }
                fn zero() -> Option<Self> { #zero }
                fn describe(proto: &mut schema::Proto) -> String {
                    let name = schema::Proto::name(module_path!(), #name);
                    #describe
                }
            },
            Some(quote! {
                impl<#life> schema::Message<#life> for #ident #generics {
                    fn encode_to(&self, out: &mut Vec<u8>) { #encode }
                    fn decode(bytes: &#life [u8]) -> Result<Self, schema::Error> { #decode }
                }
            }),
        ),
    };
    Ok(quote! {
        const _: () = {
            use ::meshgate_schema as schema;
            use ::std::result::Result;
            impl<#life> schema::Value<#life> for #ident #generics { #value }
            #message
        };
    })
}

fn is_wrapper(fields: &syn::Fields) -> bool {
    matches!(fields, syn::Fields::Unnamed(fields) if fields.unnamed.len() == 1)
}

/// A tuple struct of one field is written as that field.
fn wrapper(fields: &syn::Fields, life: &Lifetime) -> Impl {
    let inner = fields.iter().map(|field| &field.ty);
    let inner = quote!(<#(#inner)* as schema::Value<#life>>);
    Impl::Value(quote! {
        fn put(&self, number: u32, out: &mut Vec<u8>) { #inner::put(&self.0, number, out) }
        #[inline]
        fn take(raw: schema::Raw<#life>) -> Result<Self, schema::Error> {
            #inner::take(raw).map(Self)
        }
        fn zero() -> Option<Self> { #inner::zero().map(Self) }
        fn is_zero(&self) -> bool { #inner::is_zero(&self.0) }
        fn describe(proto: &mut schema::Proto) -> String { #inner::describe(proto) }
    })
}

fn structure(members: &Members, name: &str) -> Impl {
    let (pattern, encode) = (members.pattern(&quote!(Self)), members.encode());
    Impl::Message(MessageImpl {
        encode: quote!(let #pattern = self; #encode),
        decode: members.decode(&quote!(Self), name),
        describe: members.describe(&quote!(name)),
        zero: quote!(schema::Message::decode(&[]).ok()),
    })
}

/// What a field or variant is, by its attributes and position.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Numbered(u32),
    Unknown,
    Skipped,
}

impl Role {
    /// As `meshgate_schema::MUST_UNDERSTAND`, which a macro cannot name in a pattern.
    const MUST_UNDERSTAND: u32 = 1000;

    /// `position` counts the members that have taken a number so far.
    fn next(attributes: &[Attribute], position: &mut u32) -> Result<Self> {
        let mut offset = 0;
        for attribute in attributes.iter().filter(|it| it.path().is_ident("schema")) {
            match attribute.parse_args::<syn::Ident>()?.to_string().as_str() {
                "unknown" => return Ok(Self::Unknown),
                "skip" => return Ok(Self::Skipped),
                "must_understand" => offset = Self::MUST_UNDERSTAND,
                _ => {
                    return Err(Error::new_spanned(
                        attribute,
                        "use must_understand, unknown or skip",
                    ));
                }
            }
        }
        *position += 1;
        Ok(Self::Numbered(*position + offset))
    }
}
