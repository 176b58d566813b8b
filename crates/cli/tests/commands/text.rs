//! Lists, files and standard input, as operators type and save them.

use std::{
    fs,
    io::Write,
    path::Path,
    process::{Command, Stdio},
};

use argon2::PasswordVerifier;
use meshgate_client::Request;
use rustix::process::Signal;
use serde_json::json;

use crate::cloud::{Cloud, Ran, Running, eventually};

const SMALL: &str = "--hosts 1 --gateways 1 --store-replicas 1";

fn save_as_on_windows(path: &Path) {
    let text = fs::read_to_string(path).unwrap();
    fs::write(path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
}

fn finish(command: &mut Command, input: &str) -> Ran {
    let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = piped.spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    let [out, err] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    Ran { code: output.status.code(), out, err }
}

/// A process's command line, with a space after each comma.
fn spaced_command(cloud: &Cloud, name: &str) -> Command {
    let words: Vec<String> = serde_json::from_value(cloud.process(name)["command"].take()).unwrap();
    let mut command = Command::new(&words[0]);
    command.args(words[1..].iter().map(|word| word.replace(',', ", ")));
    command
}

#[test]
fn every_list_flag_of_every_program_goes_through_one_parser() {
    let cloud = Cloud::empty();
    let help = |program: &mut Command| finish(program.arg("--help"), "").out;
    let listed = help(&mut cloud.command(""));
    let names = listed.lines().skip_while(|line| *line != "Commands:").skip(1);
    let names = names.map_while(|line| line.split_whitespace().next());
    let agent = Path::new(env!("CARGO_BIN_EXE_meshgate")).with_file_name("meshgate-agent");
    let mut lists = 0;
    for name in names.filter(|&name| name != "help").map(Some).chain([None]) {
        let program = || name.map_or_else(|| Command::new(&agent), |name| cloud.command(name));
        let help = help(&mut program());
        let words: Vec<_> = help.split_whitespace().collect();
        for pair in
            words.windows(2).filter(|it| it[0].starts_with("--") && it[1].ends_with(",...>"))
        {
            // This one is a single value, with a parser of its own.
            if pair[0] != "--default-quotas" {
                finish(program().args([pair[0], " , "]), "").expect(2, &[pair[0], "it is empty"]);
                lists += 1;
            }
        }
    }
    assert!(lists > 15, "only {lists} flags were found");
}

#[test]
fn servers_whose_lists_have_spaces_use_every_entry() {
    let cloud = Cloud::up("--hosts 1 --gateways 1");
    let names = ["api-0", "api-1", "relay-1", "host-0"];
    let restart = |name| {
        cloud.signal(name, Signal::KILL);
        let mut running = None;
        // Its port and its folder stay taken until its last thread has ended.
        eventually("it starts", || {
            let mut child =
                Running(spaced_command(&cloud, name).stderr(Stdio::null()).spawn().unwrap());
            std::thread::sleep(std::time::Duration::from_millis(500));
            running = child.0.try_wait().unwrap().is_none().then_some(child);
            running.is_some()
        });
        running
    };
    let _running = names.map(restart);
    ["store-0", "relay-0"].into_iter().for_each(|first| cloud.signal(first, Signal::KILL));
    cloud.create("network", json!({}));
    eventually("the host is seen through the second relay", || {
        cloud.call(Request::get("/v2.0/agents?host=host-0"))["agents"][0]["alive"] == true
    });
    let urls: Vec<String> = serde_json::from_value(cloud.manifest()["api"].take()).unwrap();
    let (urls, token) = (format!("https://127.0.0.1:1, {}\r", urls[1]), token_of(&cloud, "admin"));
    let mut wait = cloud.command("wait");
    finish(wait.env("MESHGATE_API", urls).env("MESHGATE_TOKEN", token + "\r"), "").expect(0, &[]);
}

fn token_of(cloud: &Cloud, user: &str) -> String {
    cloud.manifest()["tokens"][user].as_str().unwrap().to_owned()
}

#[test]
fn a_secret_saved_on_windows_makes_the_same_authority() {
    let cloud = Cloud::empty();
    let secret = cloud.dir().join("secret");
    fs::write(&secret, "base64 wraps\na long secret\n").unwrap();
    let authority = |out: &str| {
        let mut enrol = cloud.command(&format!("enrol api-0 --role api --out {out} --address"));
        finish(enrol.arg("127.0.0.1, localhost"), "").expect(0, &["Enrolled"]);
        fs::read(cloud.dir().join(out).join("credentials/ca.pem")).unwrap()
    };
    let clean = authority("clean");
    save_as_on_windows(&secret);
    assert!(authority("windows") == clean);
    fs::write(&secret, b"\xff\xfes\0").unwrap();
    cloud.run("enrol relay-0 --role relay --out wide").expect(4, &["secret", "UTF-8"]);
}

#[test]
fn certificates_saved_on_windows_work_and_a_store_member_names_the_mark() {
    let cloud = Cloud::up(SMALL);
    let other = Cloud::empty();
    fs::write(other.dir().join("secret"), "another").unwrap();
    other.run("enrol relay-0 --role relay --out .").expect(0, &[]);
    let files = [other.dir().join("credentials/ca.pem"), cloud.dir().join("ca.pem")];
    files.iter().for_each(|file| save_as_on_windows(file));
    fs::write(cloud.dir().join("both.pem"), files.map(|it| fs::read(it).unwrap()).concat())
        .unwrap();
    cloud.run("wait --cacert both.pem").expect(0, &[]);

    let [relay, store] = ["relay-0", "store-0"].map(|name| cloud.flag(name, "--credentials"));
    for file in ["ca.pem", "cert.pem", "key.pem"] {
        save_as_on_windows(&Path::new(&relay).join(file));
    }
    meshgate_pki::Credentials::load(&relay).unwrap();
    save_as_on_windows(&Path::new(&store).join("key.pem"));
    finish(&mut spaced_command(&cloud, "store-0"), "")
        .expect(4, &["key.pem has a byte order mark"]);
}

#[test]
fn a_bad_nova_file_is_refused_by_line_and_cause_without_its_password() {
    let cloud = Cloud::up(SMALL);
    cloud.signal("api-0", Signal::KILL);
    let listen = cloud.flag("api-0", "--listen");
    eventually("its port is free", || std::net::TcpListener::bind(&listen).is_ok());
    let account = "auth_url = 'http://127.0.0.1:1'\r\nname = 'nova'\r\nproject = 'service'\r\n";
    for (more, cause) in [
        ("password = 'hush'\r\nregion_name = 'one'", "line 5: unknown field `region_name`"),
        ("password = \"hush\\q\"", "line 4: missing escaped value"),
        ("", "missing field `password`"),
    ] {
        let file = cloud.dir().join("nova.toml");
        fs::write(&file, format!("\u{feff}{account}{more}")).unwrap();
        let mut api = spaced_command(&cloud, "api-0");
        api.args(["--nova-url", "http://127.0.0.1:1", "--nova-auth"]).arg(file);
        assert!(!finish(&mut api, "").expect(4, &[cause]).err.contains("hush"));
    }
}

#[test]
fn a_password_from_a_windows_file_is_hashed_without_its_mark_and_line_end() {
    let mut command = Cloud::empty().command("hash-password");
    let hash = finish(command.current_dir("/"), "\u{feff} hush\r\n").expect(0, &[]).out;
    let hash = argon2::PasswordHash::new(hash.trim()).unwrap();
    argon2::Argon2::default().verify_password(b" hush", &hash).unwrap();
}

#[test]
fn a_members_token_is_told_that_it_may_not_see_a_ports_host() {
    let cloud = Cloud::up(SMALL);
    let users = fs::read_to_string(cloud.dir().join("users.toml")).unwrap();
    let mut projects = users.lines().filter_map(|line| line.strip_prefix("project_id = "));
    let demo = projects.nth(1).unwrap().trim_matches('"');
    let network = cloud.create("network", json!({"project_id": demo}));
    cloud.create("port", json!({"network_id": network, "name": "vm", "binding:host_id": "host-0"}));
    for command in ["flows vm", "capture vm --write vm.pcap"] {
        let line = format!("{command} --token {}", token_of(&cloud, "demo"));
        cloud.run(&line).expect(4, &["may not see which host vm", "role operator"]);
    }
}
