//! The TLS attributes of listeners and pools. The store has only Barbican's references.

use meshgate_model::proxy::{self, Alpn, Content, SecretRef, TlsVersion};
use serde_json::{Value, json};
use uuid::Uuid;

use super::{assign_or, one_of, unsupported, words};
use crate::{
    http::{Field, Fields, Result},
    state::lbaas::Tls,
};

/// Each is fetched before the request is answered, and loaded at every edit.
const MAX_SNI_CERTIFICATES: usize = 64;

const MAX_CIPHERS_BYTES: usize = 2_048;

/// Octavia's.
const DEFAULT_CIPHERS: &str = "TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256:\
    DHE-RSA-AES256-GCM-SHA384:DHE-RSA-AES128-GCM-SHA256:ECDHE-RSA-AES256-GCM-SHA384:ECDHE-RSA-AES128-GCM-SHA256:\
    DHE-RSA-AES256-SHA256:DHE-RSA-AES128-SHA256:ECDHE-RSA-AES256-SHA384:ECDHE-RSA-AES128-SHA256:\
    ECDHE-ECDSA-AES256-GCM-SHA384:ECDHE-ECDSA-AES128-GCM-SHA256";

/// With the defaults, all that every OpenSSL 3 has for certificates. A name that it lacks would stop the proxy's reload.
const OTHER_CIPHERS: &str = "TLS_AES_128_CCM_SHA256:TLS_AES_128_CCM_8_SHA256:\
    ECDHE-ECDSA-CHACHA20-POLY1305:ECDHE-RSA-CHACHA20-POLY1305:DHE-RSA-CHACHA20-POLY1305:\
    ECDHE-ECDSA-AES256-SHA384:ECDHE-ECDSA-AES128-SHA256:ECDHE-ECDSA-AES256-SHA:ECDHE-ECDSA-AES128-SHA:\
    ECDHE-RSA-AES256-SHA:ECDHE-RSA-AES128-SHA:DHE-RSA-AES256-SHA:DHE-RSA-AES128-SHA:\
    AES256-GCM-SHA384:AES128-GCM-SHA256:AES256-SHA256:AES128-SHA256:AES256-SHA:AES128-SHA";

const DEFAULT_VERSIONS: [TlsVersion; 2] = [TlsVersion::Tls12, TlsVersion::Tls13];
const DEFAULT_ALPN: [Alpn; 3] = [Alpn::Http2, Alpn::Http11, Alpn::Http10];

/// The attributes that name its own certificate, its authorities and their revocations.
pub type References = [&'static str; 3];

pub const OF_LISTENER: References =
    ["default_tls_container_ref", "client_ca_tls_container_ref", "client_crl_container_ref"];
pub const OF_POOL: References = ["tls_container_ref", "ca_tls_container_ref", "crl_container_ref"];
pub const SNI: &str = "sni_container_refs";

const CONTENTS: [Content; 3] = [Content::Identity, Content::Authorities, Content::Revocations];

/// Only the id counts, so a reference cannot make a server call any other place than its Barbican.
fn id_in(reference: &str) -> Option<Uuid> {
    reference.trim_end_matches('/').rsplit('/').next()?.parse().ok()
}

fn read_reference(field: Field<'_>) -> Result<String> {
    let text = field.str()?;
    match text.is_empty() || id_in(text).is_some() {
        true => Ok(text.to_owned()),
        false => Err(field.is_not("the URL of a secret or a container in Barbican")),
    }
}

/// Adds all that a body names in Barbican, at any depth.
pub fn secrets_in(name: &str, value: &Value, found: &mut Vec<SecretRef>) {
    match value {
        Value::Object(map) => map.iter().for_each(|(name, it)| secrets_in(name, it, found)),
        Value::Array(items) => items.iter().for_each(|it| secrets_in(name, it, found)),
        Value::String(text) => {
            let mut names =
                [OF_LISTENER, OF_POOL].into_iter().flat_map(|it| it.into_iter().zip(CONTENTS));
            let content = names.find(|it| it.0 == name).map(|it| it.1);
            let content = content.or((name == SNI).then_some(Content::Identity));
            found.extend(content.and_then(|content| Some(SecretRef { id: id_in(text)?, content })));
        }
        _ => {}
    }
}

pub fn assign(fields: Fields<'_>, names: References, tls: &mut Tls) -> Result<()> {
    let places = [&mut tls.certificate, &mut tls.authorities, &mut tls.revocations];
    for (name, place) in names.into_iter().zip(places) {
        assign_or(fields, name, (place, String::new()), read_reference)?;
    }
    fields.assign(SNI, &mut tls.sni, |it| it.list(MAX_SNI_CERTIFICATES, read_reference))?;
    tls.sni.retain(|it| !it.is_empty());
    assign_or(fields, "tls_ciphers", (&mut tls.ciphers, String::new()), read_ciphers)?;
    fields.assign("tls_versions", &mut tls.versions, |list| {
        list.set(8, |it| match it.str()? {
            "SSLv3" => Err(unsupported("SSLv3", "OpenSSL no longer has it")),
            _ => one_of(it),
        })
    })?;
    fields.assign("alpn_protocols", &mut tls.alpn, |it| it.set(8, one_of))?;
    if tls.authorities.is_empty() && !tls.revocations.is_empty() {
        return Err(crate::Error::invalid(names[2], format_args!("It needs a {}", names[1])));
    }
    match ["tls_versions", "tls_ciphers"].into_iter().find(|it| fields.get(it).is_some()) {
        Some(name) => require_speakable(name, &tls.compile()),
        None => Ok(()),
    }
}

/// Refuses what a proxy could serve only with more or fewer versions and ciphers than were asked for.
fn require_speakable(name: &str, tls: &proxy::Tls) -> Result<()> {
    let usable = tls.versions.iter().filter(|&&it| tls.has_cipher_for(it)).count();
    let why = match usable {
        0 => "None of the ciphers is for one of the versions. Those of TLSv1.3 begin with TLS_",
        _ if usable > tls.spoken_versions().len() => {
            "No version between two others can be left out"
        }
        _ => return Ok(()),
    };
    Err(crate::Error::invalid(name, why))
}

fn read_ciphers(field: Field<'_>) -> Result<String> {
    let text = field.value.as_str().filter(|it| it.len() <= MAX_CIPHERS_BYTES);
    let text = text.ok_or_else(|| field.is_not("a list of ciphers, separated by colons"))?;
    let known = || DEFAULT_CIPHERS.split(':').chain(OTHER_CIPHERS.split(':'));
    match text.split_terminator(':').find(|name| known().all(|it| it != *name)) {
        None => Ok(text.to_owned()),
        Some(name) => Err(field.invalid(format_args!(
            "'{}' is not one of {}",
            crate::http::excerpt(name),
            Vec::from_iter(known()).join(", ")
        ))),
    }
}

impl Tls {
    fn ciphers(&self) -> &str {
        if self.ciphers.is_empty() { DEFAULT_CIPHERS } else { &self.ciphers }
    }

    fn versions(&self) -> &[TlsVersion] {
        if self.versions.is_empty() { &DEFAULT_VERSIONS } else { &self.versions }
    }

    fn alpn(&self) -> &[Alpn] {
        if self.alpn.is_empty() { &DEFAULT_ALPN } else { &self.alpn }
    }

    /// As proxies are sent it.
    pub(super) fn compile(&self) -> proxy::Tls {
        let secret = |text: &String, content| Some(SecretRef { id: id_in(text)?, content });
        let own = [&self.certificate].into_iter().chain(&self.sni);
        let mut versions = self.versions().to_vec();
        versions.sort_unstable();
        proxy::Tls {
            identities: own.filter_map(|it| secret(it, Content::Identity)).collect(),
            authorities: secret(&self.authorities, Content::Authorities),
            revocations: secret(&self.revocations, Content::Revocations),
            ciphers: self.ciphers().split_terminator(':').map(String::from).collect(),
            versions,
            alpn: self.alpn().to_vec(),
        }
    }

    /// Defaults are shown only while it `is_used`.
    pub(super) fn show(&self, names: References, is_used: bool, shown: &mut Value) {
        let references = [&self.certificate, &self.authorities, &self.revocations];
        for (name, text) in names.into_iter().zip(references) {
            shown[name] = json!(Some(text).filter(|it| !it.is_empty()));
        }
        let has = |is_empty: bool| is_used || !is_empty;
        shown["tls_ciphers"] = json!(has(self.ciphers.is_empty()).then(|| self.ciphers()));
        shown["tls_versions"] =
            json!(has(self.versions.is_empty()).then(|| words(self.versions())));
        shown["alpn_protocols"] = json!(has(self.alpn.is_empty()).then(|| words(self.alpn())));
    }
}
