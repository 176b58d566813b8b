//! Hands each edit of `RELAYS` to the running agent, in its `--relays-file`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fs, mem};

use anyhow::{Context, Result, anyhow, ensure};
use ipnet::IpNet;
use meshgate_issuer::{SETTINGS_FILE, Settings};

pub struct RelayList {
    settings: PathBuf,
    file: PathBuf,
    relays: Vec<SocketAddr>,
    /// Those in the operator's own `--relays`, which stay whatever `RELAYS` becomes.
    flagged: Vec<SocketAddr>,
    /// What the last look found.
    seen: Vec<SocketAddr>,
    /// What a gateway keeps its tenants from, which is fixed at its start.
    protected: Option<Vec<IpNet>>,
    /// Whether `file` has `relays`.
    is_written: bool,
    /// Why the last edit was refused.
    complaint: String,
}

impl RelayList {
    /// `settings` is the machine's folder. Only a gateway has a `protect`.
    pub fn new(
        settings: PathBuf,
        file: PathBuf,
        relays: &str,
        protect: Option<&str>,
    ) -> Result<Self> {
        let relays: Vec<SocketAddr> = list("RELAYS", relays)?;
        let mut protected = protect.map(|it| list("PROTECT", it)).transpose()?;
        if let Some(networks) = &mut protected {
            networks.extend(relays.iter().map(|it| IpNet::from(it.ip())));
        }
        let (flagged, seen, complaint) = Default::default();
        Ok(Self { settings, file, relays, flagged, seen, protected, is_written: false, complaint })
    }

    /// Adds the relays that these flags of the operator's name.
    pub fn add_flagged(&mut self, flags: &[String]) -> Result<()> {
        let mut words = flags.iter().flat_map(|it| it.splitn(2, '='));
        while words.any(|it| it == "--relays") {
            self.flagged.extend(list::<SocketAddr>("--relays", words.next().unwrap_or_default())?);
        }
        Ok(())
    }

    /// The agent has the list in its flags too. So it starts although the disk is full, if no older list overrules those.
    pub fn write(&mut self) -> Result<()> {
        self.is_written = self.write_list(&self.relays).is_ok();
        if !self.is_written && self.file.exists() {
            fs::remove_file(&self.file)
                .with_context(|| format!("cannot replace {}", self.file.display()))?;
        }
        Ok(())
    }

    /// Reads the settings again. An edit that is wrong is logged once, and changes nothing.
    pub fn follow(&mut self) {
        let complaint = self.take_edit().err().map(|it| format!("{it:#}")).unwrap_or_default();
        if mem::replace(&mut self.complaint, complaint) != self.complaint
            && !self.complaint.is_empty()
        {
            tracing::error!("keeping the last list of relays: {}", self.complaint);
        }
    }

    fn take_edit(&mut self) -> Result<()> {
        if !self.is_written {
            self.write_list(&self.relays)?;
            self.is_written = true;
        }
        let settings = Settings::load(&self.settings)?;
        let Some(text) = settings.get("RELAYS") else { return Ok(()) };
        let relays: Vec<SocketAddr> = list("RELAYS", text)?;
        // A file that is being written can end in a list that is sound, and wrong.
        let is_steady = mem::replace(&mut self.seen, relays.clone()) == relays;
        if !is_steady || relays == self.relays {
            return Ok(());
        }
        for address in relays.iter().map(SocketAddr::ip) {
            ensure!(
                self.protected
                    .as_ref()
                    .is_none_or(|all| all.iter().any(|it| it.contains(&address))),
                "tenants could reach {address}; add it to PROTECT, and restart this gateway"
            );
        }
        self.write_list(&relays)?;
        self.relays = relays;
        Ok(())
    }

    fn write_list(&self, relays: &[SocketAddr]) -> Result<()> {
        let draft = self.file.with_extension("draft");
        let all = relays.iter().chain(&self.flagged);
        let text = Vec::from_iter(all.map(SocketAddr::to_string)).join(",");
        let written = fs::write(&draft, text).and_then(|()| fs::rename(&draft, &self.file));
        written.with_context(|| format!("cannot write {}", self.file.display()))
    }
}

pub fn list<T: std::str::FromStr<Err: std::fmt::Display>>(
    name: &str,
    text: &str,
) -> Result<Vec<T>> {
    let entries: Result<_, _> = text.split(',').map(meshgate_input::value).collect();
    entries.map_err(|why| anyhow!("{name} in {SETTINGS_FILE} is wrong: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_is_handed_only_a_sound_list_of_relays_that_no_tenant_can_reach() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, file) = (folder.path(), folder.path().join("relays"));
        let list = RelayList::new(dir.into(), file.clone(), "192.0.2.1:1", Some("10.0.0.0/16"));
        let mut list = list.unwrap();
        let sound = "192.0.2.1:1,10.0.0.2:1";
        for (edit, complaint) in
            [(sound, ""), ("", "wrong"), ("10.0.0.3", "wrong"), ("192.0.2.2:1", "PROTECT")]
        {
            fs::write(dir.join(SETTINGS_FILE), format!("RELAYS={edit}")).unwrap();
            (0..2).for_each(|_| list.follow());
            assert!(list.complaint.contains(complaint), "{edit}: {}", list.complaint);
            assert_eq!(fs::read_to_string(&file).unwrap(), sound);
        }
    }

    #[test]
    fn a_list_that_cannot_be_written_stops_no_start_and_is_written_later() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, file) = (folder.path(), folder.path().join("relays"));
        fs::write(&file, "10.0.0.9:1").unwrap();
        fs::create_dir(dir.join("relays.draft")).unwrap();
        let mut list = RelayList::new(dir.into(), file.clone(), "10.0.0.1:1", None).unwrap();
        list.write().unwrap();
        list.follow();
        assert!(!file.exists() && list.complaint.contains("cannot write"));
        fs::remove_dir(dir.join("relays.draft")).unwrap();
        list.follow();
        assert_eq!(fs::read_to_string(&file).unwrap(), "10.0.0.1:1");
    }

    #[test]
    fn a_file_that_is_being_written_changes_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, file) = (folder.path(), folder.path().join("relays"));
        let relays = "10.0.0.1:9697,10.0.0.2:9697";
        let mut list = RelayList::new(dir.into(), file.clone(), relays, None).unwrap();
        list.write().unwrap();
        let text = format!("RELAYS={relays}");
        for length in 0..=text.len() {
            fs::write(dir.join(SETTINGS_FILE), &text[..length]).unwrap();
            list.follow();
            assert_eq!(fs::read_to_string(&file).unwrap(), relays);
        }
    }
}
