//! The fields of a struct, or of one variant of an enum.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Ident, Result, Type};

use crate::attributes::{Growth, Role, roles};

struct Member {
    /// Its name, or its index in a tuple.
    member: syn::Member,
    /// The variable that holds it in the generated code.
    variable: Ident,
    kind: Type,
    role: Role,
}

pub struct Members {
    all: Vec<Member>,
    pub growth: Growth,
    reserved: Vec<u32>,
}

impl Members {
    /// `otherwise` applies unless they have an `unknown` field. A tuple's are numbered by position.
    pub fn of(fields: &syn::Fields, otherwise: Growth, reserved: Vec<u32>) -> Result<Self> {
        let roles = match fields {
            syn::Fields::Unnamed(_) => (1..).take(fields.len()).map(Role::Numbered).collect(),
            _ => {
                let named =
                    fields.iter().filter_map(|it| Some((it.ident.as_ref()?, &it.attrs[..])));
                roles(named, &reserved)?
            }
        };
        let growth = if roles.contains(&Role::Unknown) { Growth::Keeps } else { otherwise };
        let all = fields.iter().zip(fields.members()).zip(roles).map(|((field, member), role)| {
            let variable = format_ident!("field_{}", member);
            Member { member, variable, kind: field.ty.clone(), role }
        });
        Ok(Self { all: all.collect(), growth, reserved })
    }

    /// A pattern that binds each field that is written to its variable.
    pub fn pattern(&self, path: &TokenStream) -> TokenStream {
        let written = self.all.iter().filter(|it| it.role != Role::Skipped);
        let bindings = written.map(|Member { member, variable, .. }| quote!(#member: #variable,));
        quote!(#path { #(#bindings)* .. })
    }

    /// Statements that append those variables to `out`.
    pub fn encode(&self) -> TokenStream {
        let put = |Member { variable, role, .. }: &Member| match role {
            Role::Numbered(number) => quote!(schema::Field::put_field(#variable, #number, out);),
            Role::Unknown => quote!(out.extend_from_slice(#variable.bytes());),
            Role::Skipped => quote!(),
        };
        self.all.iter().map(put).collect()
    }

    /// An expression that reads `path` from `bytes`.
    pub fn decode(&self, path: &TokenStream, name: &str) -> TokenStream {
        let (mut variables, mut arms, mut values) = (quote!(), quote!(), quote!());
        let mut other = match self.growth {
            Growth::Closed => quote! {
                return Err(schema::Error::NotUnderstood { message: #name, number: field.number })
            },
            Growth::Keeps | Growth::Skips => quote!(schema::may_ignore(#name, field.number)?),
        };
        let reserved = &self.reserved;
        arms.extend(quote!(#(#reserved => {})*));
        for Member { member, variable, kind, role } in &self.all {
            match role {
                Role::Numbered(number) => {
                    variables.extend(quote!(let mut #variable: Option<#kind> = None;));
                    arms.extend(
                        quote!(#number => schema::Field::merge(&mut #variable, field.value)?,),
                    );
                    values.extend(quote! {
                        #member: match #variable {
                            Some(value) => value,
                            None => schema::Field::missing()?,
                        },
                    });
                }
                Role::Unknown => {
                    variables.extend(quote!(let mut #variable = schema::Unknown::NONE;));
                    other = quote!(#variable.keep(#name, &field)?);
                    values.extend(quote!(#member: #variable,));
                }
                Role::Skipped => values.extend(quote!(#member: Default::default(),)),
            }
        }
        quote!({
            #variables
            for field in schema::Fields(bytes) {
                let field = field?;
                match field.number { #arms _ => #other }
            }
            Ok(#path { #values })
        })
    }

    /// An expression that defines the message `name` in `proto`.
    pub fn describe(&self, name: &TokenStream) -> TokenStream {
        let fields = self.all.iter().filter_map(|Member { member, kind, role, .. }| {
            let Role::Numbered(number) = role else { return None };
            let name = match member {
                syn::Member::Named(name) => name.to_string(),
                syn::Member::Unnamed(_) => format!("field_{number}"),
            };
            Some(quote!(proto.field::<#kind>(#name, #number)))
        });
        let Self { growth, reserved, .. } = self;
        quote!({
            let fields = [#(#fields),*];
            proto.message(#name, #growth, &[#(#reserved),*], &fields)
        })
    }
}
