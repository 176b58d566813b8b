//! `#[derive(Schema)]`. See `meshgate_schema` for what it means.

mod attributes;
mod enums;
mod fields;

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Data, DeriveInput, Error, Lifetime, Result, parse_quote};

use self::{
    attributes::{Attributes, Growth, growth_is_unsaid},
    fields::Members,
};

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
    let attributes = Attributes::of_type(&input.attrs, &input.ident)?;
    let made = match &input.data {
        Data::Struct(data) if is_wrapper(&data.fields) => wrapper(&data.fields, &life),
        Data::Struct(data) => structure(&data.fields, &input.ident, attributes)?,
        Data::Enum(data) => enums::expand(data, &input.ident, attributes, &life)?,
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

fn structure(fields: &syn::Fields, name: &syn::Ident, attributes: Attributes) -> Result<Impl> {
    let Attributes { growth, reserved, .. } = attributes;
    let members = Members::of(fields, growth.unwrap_or(Growth::Closed), reserved)?;
    match (members.growth == Growth::Keeps, growth) {
        (false, None) => return Err(growth_is_unsaid(name, false)),
        (true, Some(_)) => {
            let text = "it has an `unknown` field, so remove `closed` or `skip_unknown`";
            return Err(Error::new_spanned(name, text));
        }
        _ => {}
    }
    let (pattern, encode) = (members.pattern(&quote!(Self)), members.encode());
    Ok(Impl::Message(MessageImpl {
        encode: quote!(let #pattern = self; #encode),
        decode: members.decode(&quote!(Self), &name.to_string()),
        describe: members.describe(&quote!(name)),
        zero: quote!(schema::Message::decode(&[]).ok()),
    }))
}
