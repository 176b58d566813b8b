//! The options of a `bind` or a `server` that speaks TLS.

use meshgate_model::proxy::{SecretRef, Termination, Tls, TlsVersion, Word};
use meshgate_wire::proxy::secrets;

use super::{Draft, text};
use crate::folder::SECRETS;

/// For TLS 1.2 and older, in place of OpenSSL's own default.
const STRONG_CIPHERS: &str = "ECDHE+AES";

impl Draft<'_> {
    pub(super) fn termination(&mut self, name: &str, end: &Termination) -> String {
        let list = end.tls.identities.iter().map(|&it| secret(it) + "\n").collect();
        let list = self.file(&format!("{name}.certificates"), list);
        let verify = match (end.tls.authorities, end.requires_certificate) {
            (_, true) => "required",
            (Some(_), false) => "optional",
            (None, false) => "none",
        };
        // A ticket would admit a client after its certificate has expired.
        let tickets = if end.tls.authorities.is_some() { " no-tls-tickets" } else { "" };
        format!(" ssl crt-list {list} verify {verify}{tickets}{}", self.either_end(&end.tls))
    }

    pub(super) fn tls_to_members(&self, tls: &Tls) -> String {
        let own = tls.identities.first().map(|&it| format!(" crt {}", secret(it)));
        let verify = if tls.authorities.is_some() { "required" } else { "none" };
        // As in Octavia, a member is asked for the name that the client asked for.
        format!(
            " ssl sni var(sess.sni) verify {verify}{}{}",
            own.unwrap_or_default(),
            self.either_end(tls)
        )
    }

    fn either_end(&self, tls: &Tls) -> String {
        let is_name =
            |it: &&String| it.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
        let (suites, mut ciphers): (Vec<_>, Vec<_>) = tls
            .ciphers
            .iter()
            .filter(is_name)
            .map(String::as_str)
            .partition(|it| it.starts_with("TLS_"));
        // Octavia's default list begins with DHE, which costs many times the work of ECDHE.
        ciphers.sort_by_key(|it| !it.starts_with("ECDHE-"));
        let versions = tls.spoken_versions();
        ciphers.extend(ciphers.is_empty().then_some(STRONG_CIPHERS));
        // OpenSSL 3 speaks nothing older otherwise.
        if versions.iter().any(|it| *it < TlsVersion::Tls12) {
            ciphers.push("@SECLEVEL=0");
        }
        let list = |all: Vec<&str>, gap| (!all.is_empty()).then(|| text::word(&all.join(gap)));
        let options = [
            ("ca-file", tls.authorities.map(secret)),
            ("crl-file", tls.revocations.map(secret)),
            ("ciphers", list(ciphers, ":")),
            ("ciphersuites", list(suites, ":")),
            ("ssl-min-ver", versions.first().map(version)),
            ("ssl-max-ver", versions.last().map(version)),
            ("alpn", list(tls.alpn.iter().map(|it| it.word()).collect(), ",")),
        ];
        options
            .into_iter()
            .filter_map(|(name, value)| Some(format!(" {name} {}", value?)))
            .collect()
    }
}

fn secret(secret: SecretRef) -> String {
    format!("/{SECRETS}/{}", secrets::name(secret))
}

fn version(version: &TlsVersion) -> String {
    if *version == TlsVersion::Tls10 { "TLSv1.0" } else { version.word() }.into()
}
