//! Enums: a protobuf enum if no variant has data, and otherwise a message with a `oneof`.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{DataEnum, Error, Ident, Lifetime, Result, Variant};

use crate::{
    Impl, MessageImpl,
    attributes::{Attributes, Growth, Role, growth_is_unsaid, roles},
    fields::Members,
    is_wrapper,
};

struct Variants<'a> {
    numbered: Vec<(&'a Variant, u32)>,
    unknown: Option<&'a Variant>,
    reserved: Vec<u32>,
    /// For the fields inside a variant.
    inner_growth: Growth,
}

pub fn expand(
    data: &DataEnum,
    name: &Ident,
    attributes: Attributes,
    life: &Lifetime,
) -> Result<Impl> {
    let Attributes { growth, reserved, .. } = attributes;
    let roles = roles(data.variants.iter().map(|it| (&it.ident, &it.attrs[..])), &reserved)?;
    let inner_growth = growth.unwrap_or(Growth::Closed);
    let mut variants = Variants { numbered: Vec::new(), unknown: None, reserved, inner_growth };
    for (variant, role) in data.variants.iter().zip(roles) {
        match role {
            Role::Numbered(number) => variants.numbered.push((variant, number)),
            Role::Unknown => variants.unknown = Some(variant),
            Role::Skipped => return Err(Error::new_spanned(variant, "only fields can be skipped")),
        }
    }
    match variants.unknown {
        None if growth.is_none() => Err(growth_is_unsaid(name, true)),
        None if data.variants.iter().all(|it| it.fields.is_empty()) => {
            Ok(Impl::Value(plain(&variants, &name.to_string(), life)))
        }
        _ => oneof(&variants, &name.to_string()).map(Impl::Message),
    }
}

fn plain(
    Variants { numbered, reserved, .. }: &Variants,
    name: &str,
    life: &Lifetime,
) -> TokenStream {
    let (idents, numbers): (Vec<_>, Vec<_>) = numbered.iter().map(|(v, n)| (&v.ident, *n)).unzip();
    let is_default =
        |variant: &Variant| variant.attrs.iter().any(|it| it.path().is_ident("default"));
    let (zero, default) = match numbered.iter().find(|(variant, _)| is_default(variant)) {
        Some((Variant { ident, .. }, number)) => {
            (quote!(Some(Self::#ident)), quote!(Some(#number)))
        }
        None => (quote!(None), quote!(None)),
    };
    quote! {
        fn put(&self, number: u32, out: &mut Vec<u8>) {
            schema::put_varint(number, u64::from(match self { #(Self::#idents => #numbers,)* }), out);
        }
        fn take(raw: schema::Raw<#life>) -> Result<Self, schema::Error> {
            match raw.number::<u32>()? {
                #(#numbers => Ok(Self::#idents),)*
                number => Err(schema::Error::NotUnderstood { message: #name, number }),
            }
        }
        fn zero() -> Option<Self> { #zero }
        fn describe(proto: &mut schema::Proto) -> String {
            let name = schema::Proto::name(module_path!(), #name);
            let variants = [#((stringify!(#idents), #numbers)),*];
            proto.enumeration(name, #default, &[#(#reserved),*], &variants)
        }
    }
}

fn oneof(variants: &Variants, name: &str) -> Result<MessageImpl> {
    let (mut puts, mut takes, mut described) = (quote!(), quote!(), quote!());
    for &(Variant { ident, fields, attrs, .. }, number) in &variants.numbered {
        let (path, label) = (quote!(Self::#ident), ident.to_string());
        let kind = if is_wrapper(fields) {
            let inner = fields.iter().map(|field| &field.ty);
            puts.extend(quote!(#path(value) => schema::Value::put(value, #number, out),));
            takes.extend(quote!(#number => return schema::Value::take(field.value).map(#path),));
            quote!(<#(#inner)* as schema::Value>::describe(proto))
        } else {
            let members =
                Members::of(fields, variants.inner_growth, Attributes::of_member(attrs)?.reserved)?;
            let (pattern, encode) = (members.pattern(&path), members.encode());
            let decode = members.decode(&path, &format!("{name}::{label}"));
            puts.extend(quote!(#pattern => schema::put_delimited(#number, out, |out| { _ = &out; #encode }),));
            takes.extend(quote!(#number => { let bytes = field.value.bytes()?; return #decode; }));
            members.describe(&quote!(format!("{name}{}", #label)))
        };
        described.extend(quote!(schema::Member { kind: #kind, name: #label, number: #number, is_required: false },));
    }
    let (growth, unknown) = match variants.unknown {
        Some(Variant { ident, fields, .. }) if fields.is_empty() => {
            puts.extend(quote!(Self::#ident => {}));
            (Growth::Skips, quote!(Ok(Self::#ident)))
        }
        Some(Variant { ident, .. }) => {
            puts.extend(quote!(Self::#ident(unknown) => out.extend_from_slice(unknown.bytes()),));
            (Growth::Keeps, quote!(Ok(Self::#ident(unknown))))
        }
        None => {
            (Growth::Closed, quote!(Err(schema::Error::NotUnderstood { message: #name, number })))
        }
    };
    let reserved = &variants.reserved;
    Ok(MessageImpl {
        encode: quote!(match self { #puts }),
        decode: quote! {
            let (mut unknown, mut last_unknown) = (schema::Unknown::NONE, None);
            for field in schema::Fields(bytes) {
                let field = field?;
                match field.number {
                    #takes
                    _ => unknown.keep(#name, &field)?,
                }
                last_unknown = Some(field.number);
            }
            #[allow(unused_variables)]
            let number = last_unknown.ok_or(schema::Error::Damaged)?;
            #unknown
        },
        describe: quote! {
            let variants = [#described];
            proto.oneof(name, #growth, &[#(#reserved),*], &variants)
        },
        zero: quote!(None),
    })
}
