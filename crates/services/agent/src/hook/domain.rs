//! libvirt's description of a guest, and the run's name in its `<metadata>`.

use std::ops::Range;

use anyhow::Context;
use roxmltree::{Document, Node};
use uuid::Uuid;

use crate::runs::Name;

pub const NAMESPACE: &str = "https://meshgate.invalid/run";
pub const PREFIX: &str = "meshgate";

pub struct Domain<'a> {
    xml: &'a str,
    pub uuid: Uuid,
    /// That of the last run that was named. It is this run's only if the hook has just put it there.
    pub name: Option<Name>,
    pub taps: Vec<String>,
    /// A NIC has libvirt's own limit, or Nova's notes on the flavor name one.
    pub has_flavor_limits: bool,
    /// Where a name goes, and whether that is outside any `<metadata>`.
    slot: (Range<usize>, bool),
}

fn child<'a, 'i>(parent: Node<'a, 'i>, tag: &str) -> Option<Node<'a, 'i>> {
    parent.children().find(|it| it.has_tag_name(tag))
}

impl<'a> Domain<'a> {
    pub fn parse(xml: &'a str) -> anyhow::Result<Self> {
        let document = Document::parse(xml).context("cannot read the guest's XML")?;
        let root = document.root_element();
        let uuid = child(root, "uuid").context("the guest has no UUID")?;
        let metadata = child(root, "metadata");
        let mut notes = metadata.iter().flat_map(Node::children);
        let run = notes.find(|it| it.has_tag_name((NAMESPACE, "run")));
        let after = |node: Node| node.range().end..node.range().end;
        let slot = match (run, metadata.map(|it| (it, it.last_child()))) {
            (Some(run), _) => (run.range(), false),
            (None, Some((_, Some(last)))) => (after(last), false),
            (None, Some((empty, None))) => (empty.range(), true),
            (None, None) => (after(uuid), true),
        };
        let devices = child(root, "devices");
        let nics =
            devices.iter().flat_map(Node::children).filter(|it| it.has_tag_name("interface"));
        let is_limit = |it: Node| {
            it.has_tag_name("extraSpec")
                && it.attribute("name").is_some_and(|it| it.starts_with("quota:vif_"))
        };
        let has_flavor_limits = nics.clone().any(|nic| child(nic, "bandwidth").is_some())
            || metadata.is_some_and(|it| it.descendants().any(is_limit));
        let taps = nics.filter_map(|nic| child(nic, "target")?.attribute("dev"));
        Ok(Self {
            xml,
            uuid: uuid.text().unwrap_or_default().trim().parse()?,
            name: run.and_then(|run| run.attribute("name")?.parse().ok()),
            taps: taps.filter(|it| it.starts_with("tap")).map(str::to_owned).collect(),
            has_flavor_limits,
            slot,
        })
    }

    /// The same XML, but for the run's name.
    pub fn renamed(&self, name: &Name) -> String {
        let (range, needs_metadata) = self.slot.clone();
        let mut element = format!(r#"<{PREFIX}:run xmlns:{PREFIX}="{NAMESPACE}" name="{name}"/>"#);
        if needs_metadata {
            element = format!("<metadata>{element}</metadata>");
        }
        [&self.xml[..range.start], &element, &self.xml[range.end..]].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOVAS: &str = r#"<nova:instance xmlns:nova="n"><nova:name>&lt;meshgate:run
        name="a.1.1"/&gt; &lt;target dev='tap0'/&gt; é</nova:name></nova:instance>"#;

    fn guest(metadata: &str) -> String {
        format!(
            "<domain><uuid>{}</uuid>{metadata}<devices><disk><target dev='tapes'/></disk>
            <interface><target dev='tap1'/></interface><interface><target dev='vnet0'/></interface>
            </devices></domain>",
            Uuid::max()
        )
    }

    #[test]
    fn a_flavors_limit_is_noticed_on_a_nic_and_in_novas_notes() {
        let spec = |name| {
            guest(&format!(
                "<metadata><n:extraSpec xmlns:n='n' name='{name}'>9</n:extraSpec></metadata>"
            ))
        };
        let on_nic = guest("")
            .replace("<target dev='tap1'/>", "<bandwidth><inbound average='9'/></bandwidth>");
        let all = [on_nic, spec("quota:vif_inbound_average"), spec("quota:cpu_shares"), guest("")];
        assert_eq!(
            all.map(|it| Domain::parse(&it).unwrap().has_flavor_limits),
            [true, true, false, false]
        );
    }

    #[test]
    fn a_guest_gets_one_name_whatever_its_metadata_was() {
        for metadata in ["", "<metadata/>", &format!("<metadata>\n{NOVAS}</metadata>")] {
            let mut xml = guest(metadata);
            assert_eq!(Domain::parse(&xml).unwrap().name, None, "a tenant's text is no name");
            for name in [Name::first("a"), Name::first("b")] {
                xml = Domain::parse(&xml).unwrap().renamed(&name);
                let domain = Domain::parse(&xml).unwrap();
                assert_eq!((domain.name, domain.taps), (Some(name), vec!["tap1".to_owned()]));
                assert_eq!([NAMESPACE, "<metadata"].map(|it| xml.matches(it).count()), [1, 1]);
                assert_eq!(xml.contains(NOVAS), metadata.contains(NOVAS));
            }
        }
    }
}
