//! A store's members as processes, and the faults that can be done to them.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use meshgate_launcher::{Loopback, Silence};
use meshgate_model::Transaction;
use meshgate_pki::{Authority, Secret};
use meshgate_store::{Store, StoreArgs, testing::etcd_binary};
use meshgate_testkit::{await_stop, children};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, getpgid, kill_process, kill_process_group, prlimit,
};
use tempfile::TempDir;

const MESHGATE: &str = env!("CARGO_BIN_EXE_meshgate");

/// For things that must happen. It is long because the machine may be busy.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < PATIENCE, "never happened: {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub struct Members {
    supervisors: Vec<Option<Child>>,
    /// For those that are off.
    silences: Vec<Option<Silence>>,
    /// More flags for every supervisor.
    pub flags: Vec<String>,
    /// Settings for every etcd.
    pub env: Vec<(&'static str, &'static str)>,
    /// The program that supervisors are started with from now on.
    pub etcd: PathBuf,
    loopback: Loopback,
    dir: TempDir,
}

impl Members {
    /// None is running yet.
    pub fn new(count: usize) -> Self {
        let (dir, loopback) = (tempfile::tempdir().unwrap(), Loopback::any().unwrap());
        let supervisors = (0..count).map(|_| None).collect();
        let (flags, env, etcd) = (Vec::new(), Vec::new(), etcd_binary().unwrap());
        let silences = (0..count).map(|_| None).collect();
        let members = Self { supervisors, silences, flags, env, etcd, loopback, dir };
        let authority = Authority::store(&Secret::new("test")).unwrap();
        let issued = authority.issue_control("store", &[members.address(0).ip().to_string()]);
        issued.unwrap().save(members.path("credentials")).unwrap();
        members
    }

    pub async fn started(count: usize) -> Self {
        let mut members = Self::new(count);
        members.start_all().await;
        members
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn file(&self, kind: &str, member: usize) -> PathBuf {
        self.path(&format!("{kind}-{member}"))
    }

    pub fn address(&self, member: usize) -> SocketAddr {
        SocketAddr::new(self.loopback.machine().address, 2379 + 10 * member as u16)
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.supervisors.len()
    }

    pub fn args(&self) -> StoreArgs {
        StoreArgs {
            store: self.all().map(|member| self.address(member).to_string()).collect(),
            store_credentials: Some(self.path("credentials")),
            store_prefix: "/meshgate/".into(),
        }
    }

    pub async fn client(&self) -> Store {
        Store::connect(&self.args()).await.unwrap()
    }

    /// A client that reaches no other member.
    pub async fn client_of(&self, member: usize) -> Store {
        let store = vec![self.address(member).to_string()];
        Store::connect(&StoreArgs { store, ..self.args() }).await.unwrap()
    }

    pub fn start(&mut self, member: usize) {
        self.silences[member] = None;
        let list: Vec<_> = self.all().map(|it| format!("m{it}={}", self.address(it))).collect();
        let log = File::options().create(true).append(true).open(self.file("log", member)).unwrap();
        let mut command = Command::new(MESHGATE);
        command.args(["store", "--name", &format!("m{member}"), "--members", &list.join(",")]);
        command.arg("--dir").arg(self.file("data", member));
        command.arg("--runtime-dir").arg(self.file("runtime", member));
        command.arg("--credentials").arg(self.path("credentials"));
        command.arg("--etcd").arg(&self.etcd).args(&self.flags);
        command.envs(self.env.clone()).env("RUST_LOG", "info").stderr(log).process_group(0);
        self.supervisors[member] =
            Some(meshgate_sys::die_with_parent(&mut command).spawn().unwrap());
    }

    pub async fn start_all(&mut self) {
        for member in self.all() {
            if self.supervisors[member].is_none() {
                self.start(member);
            }
        }
        self.serving(&self.all().collect::<Vec<_>>()).await;
    }

    pub async fn serving(&self, members: &[usize]) {
        let store = self.client().await;
        eventually("the members serve", async || {
            let found = store.members().await;
            members.iter().all(|&member| found[member].healthy)
        })
        .await;
    }

    pub async fn leader(&self) -> usize {
        let (store, mut leader) = (self.client().await, None);
        eventually("there is a leader", async || {
            leader = store.members().await.iter().position(|member| member.leader);
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    #[allow(dead_code, reason = "the benchmark uses it")]
    pub fn supervisor_pids(&self) -> impl Iterator<Item = u32> {
        self.supervisors.iter().flatten().map(Child::id)
    }

    /// To the supervisor and its etcd.
    pub fn signal(&self, member: usize, signal: Signal) {
        let group = Pid::from_child(self.supervisors[member].as_ref().unwrap());
        kill_process_group(group, signal).unwrap();
        if signal == Signal::STOP {
            let is_in_group = |&it: &i32| getpgid(Pid::from_raw(it)) == Ok(group);
            let supervisor = group.as_raw_pid();
            await_stop(supervisor);
            children(supervisor).into_iter().filter(is_in_group).for_each(await_stop);
        }
    }

    pub fn etcd_pid(&self, member: usize) -> Pid {
        let supervisor = Pid::from_child(self.supervisors[member].as_ref().unwrap());
        let is_etcd =
            |pid: &i32| fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it == b"etcd\n");
        children(supervisor.as_raw_pid()).into_iter().find(is_etcd).and_then(Pid::from_raw).unwrap()
    }

    pub fn signal_supervisor(&self, member: usize, signal: Signal) {
        send(Pid::from_child(self.supervisors[member].as_ref().unwrap()), signal);
    }

    /// The process that will write a running member's rollback guard.
    pub fn guard_writer(&self, member: usize) -> Pid {
        let words = format!("store-guard\0{}\0", self.file("data", member).display());
        let is_it = |it: &fs::DirEntry| {
            fs::read_to_string(it.path().join("cmdline")).is_ok_and(|line| line.contains(&words))
        };
        let found = fs::read_dir("/proc").unwrap().flatten().find(is_it).unwrap();
        Pid::from_raw(found.file_name().to_str().unwrap().parse().unwrap()).unwrap()
    }

    /// Kills only the supervisor, and waits until its etcd has died with it.
    pub fn kill(&mut self, member: usize) {
        let Some(mut supervisor) = self.supervisors[member].take() else { return };
        supervisor.kill().unwrap();
        supervisor.wait().unwrap();
        if let Ok(lock) = File::open(self.file("data", member).join("lock")) {
            lock.lock().unwrap();
        }
    }

    pub fn kill_all(&mut self) {
        self.all().for_each(|member| self.kill(member));
    }

    /// What a reboot does, besides killing.
    pub fn lose_guard(&self, member: usize) {
        fs::remove_dir_all(self.file("runtime", member)).unwrap();
    }

    pub fn power_off(&mut self, member: usize) {
        self.kill(member);
        let address = self.address(member);
        self.silences[member].get_or_insert_with(|| Silence::at(address).unwrap());
        self.lose_guard(member);
        self.clear_log(member);
    }

    /// Supervisors that start from now on get an etcd that does nothing until the result is dropped.
    pub fn hold_new_etcds(&mut self) -> tempfile::NamedTempFile {
        let gate = tempfile::NamedTempFile::new_in(self.dir.path()).unwrap();
        let path = gate.path().display();
        self.before_etcd(&format!("while [ $1 != --version -a -e {path} ]; do sleep 0.02; done"));
        gate
    }

    /// Supervisors that start from now on get an etcd that first runs this shell command.
    pub fn before_etcd(&mut self, command: &str) {
        let script = format!("#!/bin/sh\n{command}\nexec {} \"$@\"\n", self.etcd.display());
        fs::write(self.path("held-etcd.sh"), script).unwrap();
        // By another process: a file that this one has open for writing cannot be run.
        self.etcd = self.path("held-etcd");
        let mut install = Command::new("install");
        assert!(install.arg(self.path("held-etcd.sh")).arg(&self.etcd).status().unwrap().success());
    }

    /// Moves a stopped member's disk and rollback guard out of the way, unchanged.
    pub fn put_away(&self, member: usize) {
        for kind in ["data", "runtime"] {
            fs::rename(self.file(kind, member), self.file(&format!("away-{kind}"), member))
                .unwrap();
        }
    }

    pub fn bring_back(&self, member: usize) {
        for kind in ["data", "runtime"] {
            fs::remove_dir_all(self.file(kind, member)).unwrap();
            fs::rename(self.file(&format!("away-{kind}"), member), self.file(kind, member))
                .unwrap();
        }
    }

    pub fn wipe(&self, member: usize) {
        fs::remove_dir_all(self.file("data", member)).unwrap();
    }

    /// Copies the disk of a running member.
    pub fn copy_disk(&self, member: usize) {
        self.signal(member, Signal::STOP);
        self.copy_stopped_disk(member);
        self.signal(member, Signal::CONT);
    }

    pub fn copy_stopped_disk(&self, member: usize) {
        copy(self.file("data", member), self.file("copy", member));
    }

    /// Puts back etcd's files in place and touches no other, much as a snapshot of the disk would.
    pub fn roll_etcd_back(&self, member: usize) {
        copy(self.file("copy", member).join("etcd"), self.file("data", member).join("etcd"));
    }

    /// The same, and the files' times do not show it either.
    pub fn roll_etcd_back_unseen(&self, member: usize) {
        let mut command = Command::new("cp");
        command.arg("-rT").args(["copy", "data"].map(|it| self.file(it, member).join("etcd")));
        assert!(command.status().unwrap().success());
    }

    /// Only the log, as by a tool that skips the files that are the same and keeps no times.
    pub fn roll_log_back_unseen(&self, member: usize) {
        let folders = ["copy", "data"].map(|it| self.file(it, member).join("etcd/member/wal"));
        assert!(Command::new("cp").arg("-rT").args(folders).status().unwrap().success());
    }

    /// As `rsync -a` does it: the files that have changed become new ones, and the rest are left alone.
    pub fn replace_log_and_database(&self, member: usize) {
        for folder in ["etcd/member/wal", "etcd/member/snap"] {
            let folders = ["copy", "data"].map(|it| self.file(it, member).join(folder));
            let copied =
                Command::new("cp").args(["-aT", "--remove-destination"]).args(folders).status();
            assert!(copied.unwrap().success());
        }
    }

    /// Has a member's etcd write half of a record, and die of that. Its supervisor is left frozen.
    pub async fn tear_log(&self, member: usize) {
        const RECORD_BYTES: u64 = 1 << 20;
        // Its guard fails, so it takes room in the log and none in the database.
        let global_guards = vec![("absent".into(), Some(vec![1; RECORD_BYTES as usize]))];
        let refused = Transaction { global_guards, ..Transaction::default() };
        let store = self.client().await;
        let supervisor = Pid::from_child(self.supervisors[member].as_ref().unwrap());
        send(supervisor, Signal::STOP);
        let is_etcd = |&it: &Pid| it != self.guard_writer(member);
        let mut children = children(supervisor.as_raw_pid()).into_iter().filter_map(Pid::from_raw);
        let etcd = children.find(is_etcd).unwrap();
        let limit = Some(RECORD_BYTES * 3 / 2);
        prlimit(Some(etcd), Resource::Fsize, Rlimit { current: limit, maximum: limit }).unwrap();
        eventually("etcd dies", async || {
            store.commit(&refused).await;
            fs::read_to_string(format!("/proc/{}/stat", etcd.as_raw_pid())).unwrap().contains(") Z")
        })
        .await;
    }

    /// Overwrites the files in place, which is the hardest way to notice.
    pub fn put_copy_back(&self, member: usize) {
        copy(self.file("copy", member), self.file("data", member));
    }

    pub fn log(&self, member: usize) -> String {
        fs::read_to_string(self.file("log", member)).unwrap_or_default()
    }

    pub fn clear_log(&self, member: usize) {
        File::create(self.file("log", member)).unwrap();
    }

    pub async fn says(&self, member: usize, words: &str) {
        eventually(words, async || self.log(member).contains(words)).await;
    }

    /// A fleet file that lists nobody.
    pub fn empty_fleet(&self) -> String {
        let path = self.path("fleet.json");
        std::fs::write(&path, r#"{"hosts": []}"#).unwrap();
        path.display().to_string()
    }

    pub async fn vouch(&self, member: usize, flags: &[&str]) -> Output {
        self.force_start(member, self.empty_fleet().as_ref(), flags).await
    }

    pub async fn force_start(&self, member: usize, fleet: &Path, flags: &[&str]) -> Output {
        let mut command = tokio::process::Command::new(MESHGATE);
        command.args(["vouch", "--member", &self.address(member).to_string()]).args(flags);
        command.arg("--fleet").arg(fleet);
        let output = command.arg("--credentials").arg(self.path("credentials")).output().await;
        output.inspect(|it| eprint!("{}", String::from_utf8_lossy(&it.stderr))).unwrap()
    }

    /// Runs `meshgate backup` or `restore` on one file.
    pub async fn tool(&self, words: &[&str]) -> Output {
        self.command(words).output().await.unwrap()
    }

    pub fn command(&self, words: &[&str]) -> tokio::process::Command {
        let mut command = tokio::process::Command::new(MESHGATE);
        command
            .args(words)
            .arg(self.path("backup"))
            .args(["--store", &self.args().store.join(",")]);
        command.arg("--store-credentials").arg(self.path("credentials"));
        command
    }
}

pub fn send(process: Pid, signal: Signal) {
    kill_process(process, signal).unwrap();
    if signal == Signal::STOP {
        await_stop(process.as_raw_pid());
    }
}

pub fn copy(from: PathBuf, to: PathBuf) {
    assert!(Command::new("cp").arg("-aT").arg(from).arg(to).status().unwrap().success());
}

impl Drop for Members {
    fn drop(&mut self) {
        self.kill_all();
        if std::thread::panicking() {
            self.all().for_each(|member| eprintln!("--- m{member}\n{}", self.log(member)));
        }
    }
}
