//! `meshgate.env`, which `meshgate run` reads. It has the syntax of systemd's environment files.
//! As in a shell, a line may also begin with `export`, and end in a comment.

mod syntax;

use std::{collections::BTreeMap, fmt, net::IpAddr, net::SocketAddr, path::Path, str::FromStr};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};

use self::syntax::Entry;
pub use self::syntax::words;

/// Its name in a machine's folder.
pub const SETTINGS_FILE: &str = "meshgate.env";

/// Something that a machine runs, with a unit and a folder of that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/operating/install.md has them")]
pub enum Role {
    Store,
    Relay,
    Api,
    Host,
    Gateway,
}

impl Role {
    /// All five.
    pub const ALL: [Self; 5] = [Self::Store, Self::Relay, Self::Api, Self::Host, Self::Gateway];

    /// As in `meshgate-NAME.service`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Store => "store",
            Self::Relay => "relay",
            Self::Api => "api",
            Self::Host => "host",
            Self::Gateway => "gateway",
        }
    }

    /// The port that its unit listens on.
    pub fn port(self) -> u16 {
        match self {
            Self::Store => 2379,
            Self::Relay => 9697,
            Self::Api => 9696,
            Self::Host | Self::Gateway => 6081,
        }
    }

    /// The setting that lists the control machines with this role, as `IP:PORT,...`.
    pub fn listed_in(self) -> Option<&'static str> {
        match self {
            Self::Store => Some("STORE"),
            Self::Relay => Some("RELAYS"),
            Self::Api => Some("API_SERVERS"),
            Self::Host | Self::Gateway => None,
        }
    }

    /// Its `--credentials`, within a machine's folder.
    pub fn credentials(self) -> String {
        format!("{}/credentials", self.name())
    }

    /// Its `--store-credentials`, if it has that flag.
    pub fn store_credentials(self) -> Option<String> {
        matches!(self, Self::Relay | Self::Api)
            .then(|| format!("{}/store-credentials", self.name()))
    }
}

/// The value of `ADDRESS`. The units put a port after it, so one of IPv6 has brackets.
#[derive(Clone, Copy, Debug)]
pub struct OwnAddress(pub IpAddr);

impl FromStr for OwnAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let with_port = format!("{text}:0").parse::<SocketAddr>().ok();
        Ok(Self(with_port.context("write it as 10.0.0.1 or [fd00::1]")?.ip()))
    }
}

impl fmt::Display for OwnAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            IpAddr::V4(address) => write!(f, "{address}"),
            IpAddr::V6(address) => write!(f, "[{address}]"),
        }
    }
}

/// One entry of `CONTROL`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ControlMachine {
    /// Its `NAME`.
    pub name: String,
    /// Its `ADDRESS`.
    pub address: IpAddr,
}

impl FromStr for ControlMachine {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = text.split_once('=').and_then(|(name, ip)| Some((name, ip.parse().ok()?)));
        let (name, address): (_, IpAddr) =
            parts.context("write each as NAME=IP, such as control-0=10.0.0.1")?;
        meshgate_pki::check_name(name)?;
        ensure!(!address.is_unspecified() && !address.is_multicast(), "no machine has {address}");
        Ok(Self { name: name.to_owned(), address })
    }
}

impl fmt::Display for ControlMachine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.name, self.address)
    }
}

/// The file's assignments and comments, each as it was written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct Settings(Vec<Entry>);

impl Settings {
    /// Reads the file in `dir`. One that is missing is empty.
    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(SETTINGS_FILE);
        let read = || match path.try_exists()? {
            true => Self::decode(&std::fs::read(&path)?),
            false => Ok(Self::default()),
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// As with systemd, a comment may be in any encoding.
    fn decode(bytes: &[u8]) -> Result<Self> {
        ensure!(!bytes.contains(&0), "save it as UTF-8");
        meshgate_input::clean(&String::from_utf8_lossy(bytes)).parse()
    }

    /// A setting without its quotes. As with systemd, the last assignment counts.
    pub fn get(&self, name: &str) -> Option<&str> {
        Some(self.assignments().rfind(|&(it, _)| it == name)?.1)
    }

    /// Every setting as a process would get it.
    pub fn values(&self) -> BTreeMap<String, String> {
        self.assignments().map(|(name, value)| (name.into(), value.into())).collect()
    }

    /// A setting with commas between its entries. One that is missing has none.
    pub fn list<T: FromStr<Err: fmt::Display>>(&self, name: &str) -> Result<Vec<T>> {
        let entries =
            self.get(name).filter(|it| !it.is_empty()).into_iter().flat_map(|it| it.split(','));
        let entries: Result<_, _> = entries.map(meshgate_input::value).collect();
        entries.map_err(|why| anyhow!("{name} in {SETTINGS_FILE} is wrong: {why}"))
    }

    /// Adds a setting, and fails if it is there with another value.
    pub fn add(&mut self, name: &str, value: impl ToString) -> Result<()> {
        let value = value.to_string();
        match self.get(name) {
            Some(old) => ensure!(old == value, "{SETTINGS_FILE} has {name}={old}, and not {value}"),
            None => self.0.push(Entry::new(name, &value)),
        }
        Ok(())
    }

    /// The same for a setting that holds flags, and may hold others too.
    pub fn add_flag(&mut self, name: &str, flag: &str) -> Result<()> {
        let has_it = |old: &str| format!(" {old} ").contains(&format!(" {flag} "));
        let sets_it =
            |old: &str| old.split([' ', '=']).any(|word| Some(word) == flag.split(' ').next());
        match self.get(name) {
            Some(old) if has_it(old) => Ok(()),
            Some(old) if !sets_it(old) => {
                let both = Entry::new(name, format!("{old} {flag}").trim());
                let is_it =
                    |it: &&mut Entry| it.assignment.as_ref().is_some_and(|it| it.name == name);
                *self.0.iter_mut().rfind(is_it).context("that setting is gone")? = both;
                Ok(())
            }
            _ => self.add(name, flag),
        }
    }

    /// Adds those of `other`'s settings that it lacks.
    pub fn fill_from(&mut self, other: &Self) {
        self.0.extend(other.only(|name| self.get(name).is_none()).0);
    }

    pub(crate) fn only(&self, is_wanted: impl Fn(&str) -> bool) -> Self {
        let wanted = self.assignments().filter(|(name, _)| is_wanted(name));
        Self(wanted.map(|(name, value)| Entry::new(name, value)).collect())
    }

    /// For the machine at `to`: flags such as `--metadata-listen` get its address in the place of `from`.
    pub(crate) fn moved(self, from: IpAddr, to: IpAddr) -> Self {
        let moved = |value: String, flag| {
            let [old, new] = [from, to].map(|ip| format!("{flag}{}:", OwnAddress(ip)));
            value.replace(&old, &new)
        };
        let entry = |(name, value): (&str, &str)| {
            Entry::new(name, &["-listen ", "-listen="].into_iter().fold(value.into(), moved))
        };
        Self(self.assignments().map(entry).collect())
    }

    /// This machine's, once it has begun to found or join a cloud.
    pub fn address(&self) -> Result<Option<IpAddr>> {
        Ok(self.list("ADDRESS")?.pop().map(|OwnAddress(it)| it))
    }

    /// Every control machine.
    pub fn control(&self) -> Result<Vec<ControlMachine>> {
        let machines = self.list("CONTROL")?;
        ensure!(!machines.is_empty(), "{SETTINGS_FILE} needs a line CONTROL=NAME=IP,...");
        Ok(machines)
    }

    /// Where an issuer may run: on any control machine.
    pub fn issuers(&self) -> Result<Vec<IpAddr>> {
        Ok(self.control()?.iter().map(|machine| machine.address).collect())
    }

    /// What the control machine at `address` runs.
    pub fn roles_at(&self, address: IpAddr) -> Result<Vec<Role>> {
        let mut roles = Vec::new();
        for (role, name) in Role::ALL.into_iter().filter_map(|it| Some((it, it.listed_in()?))) {
            if self.list::<SocketAddr>(name)?.iter().any(|it| it.ip() == address) {
                roles.push(role);
            }
        }
        ensure!(!roles.is_empty(), "{address} is in none of STORE, RELAYS and API_SERVERS");
        Ok(roles)
    }

    fn assignments(&self) -> impl DoubleEndedIterator<Item = (&str, &str)> {
        self.0.iter().filter_map(|it| it.assignment.as_ref()).map(|it| (&*it.name, &*it.value))
    }
}

impl FromStr for Settings {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        syntax::entries(text).map(Self)
    }
}

impl TryFrom<Vec<String>> for Settings {
    type Error = anyhow::Error;

    fn try_from(entries: Vec<String>) -> Result<Self> {
        entries.join("\n").parse()
    }
}

impl From<Settings> for Vec<String> {
    fn from(settings: Settings) -> Self {
        settings.0.into_iter().map(|it| it.text).collect()
    }
}

impl fmt::Display for Settings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|entry| writeln!(f, "{}", entry.text))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_machines_flags_listen_on_its_own_address() {
        let flags = |ip| {
            format!("A=--a-listen {ip}:9 --b-listen={ip}:8 --c-listen 10.0.0.10:7 --url 10.0.0.1:6")
        };
        let settings: Settings = flags("10.0.0.1").parse().unwrap();
        let moved = settings.moved([10, 0, 0, 1].into(), [10, 0, 0, 20].into());
        assert_eq!(moved.values(), flags("10.0.0.20").parse::<Settings>().unwrap().values());
    }

    #[test]
    fn a_file_is_read_as_systemd_reads_it_and_written_back_unchanged() {
        let text = "# it's A=0\nA=1\n B = \"x=1\n y\"\nC=1,\\\n2\n;A=5\n\nA='3'\n";
        let mut settings: Settings = text.parse().unwrap();
        assert_eq!(settings.to_string(), text);
        assert_eq!([settings.get("A"), settings.get("B")], [Some("3"), Some("x=1\n y")]);
        assert_eq!(settings.list::<u8>("C").unwrap(), [1, 2]);

        assert!(settings.add("A", 4).is_err() && settings.add("A", 3).is_ok());
        settings.fill_from(&"A=9\nD=\"a b\"".parse().unwrap());
        assert_eq!(settings.to_string(), format!("{text}D=\"a b\"\n"));
        assert!("A=\"open\nB=1".parse::<Settings>().is_err());
    }

    #[test]
    fn a_value_loses_only_its_outer_quotes() {
        let text = "A=\"--a 'b c' \\\n--d \\\"$e\\\"\"\nB=1,\\\n2\nC=x 'y'\nD=\n";
        let values = text.parse::<Settings>().unwrap().values();
        assert_eq!(Vec::from_iter(values.values()), ["--a 'b c' --d \"$e\"", "1,2", "x 'y'", ""]);
    }

    #[test]
    fn a_line_may_begin_with_export_and_end_in_a_comment() {
        let text = "export A=1,2 # it's new\nB=\"3, 4\"\t# old\nC='x #y' #z\nD=x#y\nE= # none\n";
        let mut settings: Settings = text.parse().unwrap();
        let values = settings.values();
        assert_eq!(Vec::from_iter(values.values()), ["1,2", "3, 4", "x #y", "x#y", ""]);
        assert_eq!(["A", "B"].map(|it| settings.list::<u8>(it).unwrap()), [[1, 2], [3, 4]]);
        settings.add_flag("A", "--b").unwrap();
        assert_eq!(settings.get("A"), Some("1,2 --b"));
    }

    #[test]
    fn a_comment_ends_with_its_own_line() {
        let text = "A=--a # --b \\\nB=\"--c\" # \"\\\n# \\\nC=--d \\\n# --e\nD=1";
        let values = text.parse::<Settings>().unwrap().values();
        assert_eq!(Vec::from_iter(values.values()), ["--a", "--c", "--d", "1"]);
    }

    #[test]
    fn what_would_be_skipped_is_refused_with_its_line() {
        for (text, why) in [
            ("A=1\nA+=2", "line 2"),
            ("A=--a\n  --b=1", "line 2"),
            ("A=--a \\\n# --b \\\n--c", "line 3"),
            ("A=--a \\ \n--b", "line 2"),
            ("A: 1", "NAME=value"),
            ("A=--a \\\n  B_FLAGS=--b", "runs on into"),
            ("export A=1 PROTECT=2", "runs on into"),
            ("A=\"--a\nB_FLAGS=--b\"", "runs on into"),
            ("# A\rB=1", "CRLF"),
        ] {
            let error = format!("{:#}", text.parse::<Settings>().unwrap_err());
            assert!(error.contains(why), "{text:?}: {error}");
        }
        for flags in ["#--a --b", "--a #--b --c", "--a\n# it's --b\n--c"] {
            assert!(words("A", flags).unwrap_err().to_string().contains("has a #"), "{flags}");
        }
        assert_eq!(words("A", "a#b '#c' \"d #e\" \\#f").unwrap(), ["a#b", "#c", "d #e", "#f"]);
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved_and_on_a_machine_that_joins() {
        let text = "A=\"--a 'b c' \\\n --d \\\"e\\\"\n--f\"\nB=X=1,\\\nY=2\nC=it's\n";
        let clean: Settings = text.parse().unwrap();
        let saved = format!("\u{feff}{}", text.replace("B=", "\u{feff}B=").replace('\n', "\r\n"));
        assert_eq!(Settings::decode(saved.as_bytes()).unwrap().values(), clean.values());
        let sent = Vec::from(clean.only(|_| true));
        assert_eq!(Settings::try_from(sent).unwrap().values(), clean.values());
    }

    #[test]
    fn only_a_comment_may_be_in_another_encoding() {
        let dir = tempfile::tempdir().unwrap();
        let load = |bytes: &[u8]| {
            std::fs::write(dir.path().join(SETTINGS_FILE), bytes).unwrap();
            Settings::load(dir.path())
        };
        assert_eq!(load(b"# B\xfcro\r\nA=1\r\n").unwrap().get("A"), Some("1"));
        assert!(load(b"A=B\xfcro").is_err() && load(b"\xff\xfeA\0=\x001\0").is_err());
    }

    #[test]
    fn a_flag_joins_the_others_of_its_setting_and_replaces_none() {
        let mut settings: Settings = "# Ours.\nAPI_FLAGS=\"--a 1\"".parse().unwrap();
        (0..2).for_each(|_| settings.add_flag("API_FLAGS", "--b 2").unwrap());
        assert_eq!(settings.to_string(), "# Ours.\nAPI_FLAGS=\"--a 1 --b 2\"\n");
        assert!(settings.add_flag("API_FLAGS", "--a 3").is_err());
    }
}
