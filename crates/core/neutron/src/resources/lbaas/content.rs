//! What a listener does with its connections' content: it ends TLS, and adds headers.

use meshgate_model::proxy::{Header, Word};
use serde_json::{Map, Value, json};

use super::{assign_or, one_of, tls, word};
use crate::{
    Error,
    http::{Field, Fields, Result},
    state::lbaas::{Content, Listener},
};

pub const TERMINATED: &str = "TERMINATED_HTTPS";

const CLIENT_AUTHENTICATION: [&str; 3] = ["NONE", "OPTIONAL", "MANDATORY"];

impl Listener {
    /// Whether it can have headers and L7 policies.
    pub(super) fn reads_http(&self) -> bool {
        ["HTTP", TERMINATED].contains(&&*self.protocol)
    }
}

pub fn assign(fields: Fields<'_>, listener: &mut Listener) -> Result<()> {
    let mut content = listener.content.take().unwrap_or_default();
    fields.assign("insert_headers", &mut content.headers, read_headers)?;
    tls::assign(fields, tls::OF_LISTENER, &mut content.tls)?;
    let authentication = (&mut content.client_authentication, None);
    assign_or(fields, "client_authentication", authentication, |it| {
        let word = word(it, &CLIENT_AUTHENTICATION, (&[], ""))?;
        Ok((word != "NONE").then_some(word))
    })?;
    assign_or(fields, "hsts_max_age", (&mut content.hsts_max_age, None), |it| {
        it.integer_in(0..=i32::MAX as u32).map(Some)
    })?;
    let flags = [
        ("hsts_include_subdomains", &mut content.hsts_include_subdomains),
        ("hsts_preload", &mut content.hsts_preload),
    ];
    for (name, flag) in flags {
        assign_or(fields, name, (flag, false), Field::boolean)?;
    }
    check(listener, &content)?;
    listener.content = Some(content).filter(|it| **it != Content::default());
    Ok(())
}

fn read_headers(field: Field<'_>) -> Result<Vec<(Header, String)>> {
    if field.value.is_null() {
        return Ok(Vec::new());
    }
    let map = field.value.as_object().ok_or_else(|| field.is_not("a dictionary"))?;
    let read = |(name, value): (&String, &Value)| {
        let value = Field { value, ..field };
        let header = one_of(Field { value: &json!(name), ..field })?;
        match value.shown() {
            text if ["true", "false"].contains(&&*text.to_lowercase()) => Ok((header, text)),
            _ => Err(value.is_not("true or false")),
        }
    };
    map.iter().map(read).collect()
}

fn check(listener: &Listener, content: &Content) -> Result<()> {
    let has_tls = Content { headers: Vec::new(), ..content.clone() } != Content::default();
    let (tls, is_terminated) = (&content.tls, listener.protocol == TERMINATED);
    let is_of_tls = |it: &(Header, _)| it.0.word().starts_with("X-SSL-");
    let why = match () {
        () if !listener.reads_http() && !content.headers.is_empty() => {
            "Only an HTTP or a TERMINATED_HTTPS listener can have insert_headers"
        }
        () if !is_terminated && (has_tls || content.headers.iter().any(is_of_tls)) => {
            "Only a TERMINATED_HTTPS listener can have certificates, TLS options, HSTS or X-SSL headers"
        }
        () if is_terminated && tls.certificate.is_empty() && tls.sni.is_empty() => {
            "A TERMINATED_HTTPS listener needs a default_tls_container_ref or sni_container_refs"
        }
        () if content.client_authentication.is_some() && tls.authorities.is_empty() => {
            "client_authentication needs a client_ca_tls_container_ref"
        }
        () if content.hsts_max_age.is_none()
            && (content.hsts_include_subdomains || content.hsts_preload) =>
        {
            "The other HSTS options need an hsts_max_age"
        }
        () => return Ok(()),
    };
    Err(Error::senseless("listener", why))
}

impl Content {
    /// Those that are turned on.
    pub(super) fn inserted(&self) -> impl Iterator<Item = Header> {
        self.headers.iter().filter(|it| it.1.eq_ignore_ascii_case("true")).map(|it| it.0)
    }
}

pub fn show(listener: &Listener, shown: &mut Value) {
    let none = Content::default();
    let content = listener.content.as_deref().unwrap_or(&none);
    content.tls.show(tls::OF_LISTENER, listener.protocol == TERMINATED, shown);
    let headers = content.headers.iter().map(|(name, value)| (name.word().into(), json!(value)));
    shown["insert_headers"] = Map::from_iter(headers).into();
    shown[tls::SNI] = json!(content.tls.sni);
    shown["client_authentication"] =
        content.client_authentication.as_deref().unwrap_or("NONE").into();
    shown["hsts_max_age"] = json!(content.hsts_max_age);
    shown["hsts_include_subdomains"] = content.hsts_include_subdomains.into();
    shown["hsts_preload"] = content.hsts_preload.into();
}
