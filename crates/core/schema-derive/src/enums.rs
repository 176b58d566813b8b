//! Enums: a protobuf enum if no variant has data, and otherwise a message with a `oneof`.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{DataEnum, Error, Lifetime, Result, Variant};

use crate::{Impl, MessageImpl, Role, fields::Members, is_wrapper};

struct Variants<'a> {
    numbered: Vec<(&'a Variant, u32)>,
    unknown: Option<&'a Variant>,
}

pub fn expand(data: &DataEnum, name: &str, life: &Lifetime) -> Result<Impl> {
    let (mut variants, mut position) = (Variants { numbered: Vec::new(), unknown: None }, 0);
    for variant in &data.variants {
        match Role::next(&variant.attrs, &mut position)? {
            Role::Numbered(number) => variants.numbered.push((variant, number)),
            Role::Unknown => variants.unknown = Some(variant),
            Role::Skipped => return Err(Error::new_spanned(variant, "only fields can be skipped")),
        }
    }
    if variants.unknown.is_none() && data.variants.iter().all(|it| it.fields.is_empty()) {
        Ok(Impl::Value(plain(&variants.numbered, name, life)))
    } else {
        oneof(&variants, name).map(Impl::Message)
    }
}

fn plain(variants: &[(&Variant, u32)], name: &str, life: &Lifetime) -> TokenStream {
    let (idents, numbers): (Vec<_>, Vec<_>) = variants.iter().map(|(v, n)| (&v.ident, *n)).unzip();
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
        fn describe(proto: &mut schema::Proto) -> String {
            let name = schema::Proto::name(module_path!(), #name);
            proto.enumeration(name, &[#((stringify!(#idents), #numbers)),*])
        }
    }
}

fn oneof(variants: &Variants, name: &str) -> Result<MessageImpl> {
    let (mut puts, mut takes, mut described) = (quote!(), quote!(), quote!());
    for &(Variant { ident, fields, .. }, number) in &variants.numbered {
        let (path, label) = (quote!(Self::#ident), ident.to_string());
        let kind = if is_wrapper(fields) {
            let inner = fields.iter().map(|field| &field.ty);
            puts.extend(quote!(#path(value) => schema::Value::put(value, #number, out),));
            takes.extend(quote!(#number => return schema::Value::take(field.value).map(#path),));
            quote!(<#(#inner)* as schema::Value>::describe(proto))
        } else {
            let members = Members::of(fields)?;
            let (pattern, encode) = (members.pattern(&path), members.encode());
            let decode = members.decode(&path, &format!("{name}::{label}"));
            puts.extend(quote!(#pattern => schema::put_delimited(#number, out, |out| { _ = &out; #encode }),));
            takes.extend(quote!(#number => { let bytes = field.value.bytes()?; return #decode; }));
            members.describe(&quote!(format!("{name}{}", #label)))
        };
        described.extend(quote!((#kind, #label, #number),));
    }
    let unknown = match variants.unknown {
        Some(Variant { ident, fields, .. }) if fields.is_empty() => {
            puts.extend(quote!(Self::#ident => {}));
            quote!(Ok(Self::#ident))
        }
        Some(Variant { ident, .. }) => {
            puts.extend(quote!(Self::#ident(unknown) => out.extend_from_slice(unknown.bytes()),));
            quote!(Ok(Self::#ident(unknown)))
        }
        None => quote!(Err(schema::Error::NotUnderstood { message: #name, number })),
    };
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
        describe: quote!(let variants = [#described]; proto.oneof(name, &variants)),
        zero: quote!(None),
    })
}
