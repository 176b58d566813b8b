//! Stands in for Neutron, with the lists that a real one gave for tests/neutron/two_projects.py.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};

const RECORDED: &str = include_str!("../../../../tests/neutron/two_projects.json");

pub struct Neutron {
    url: String,
    lists: Arc<Mutex<Value>>,
}

impl Neutron {
    pub fn start() -> Self {
        Self::serving(RECORDED)
    }

    pub fn serving(lists: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let lists = Arc::new(Mutex::new(serde_json::from_str(lists).unwrap()));
        let served = lists.clone();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let (status, body) = answer(&served.lock().unwrap(), &head);
                let reply = format!("HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}");
                let _ = stream.write_all(reply.as_bytes());
            }
        });
        Self { url, lists }
    }

    /// The command that imports it.
    pub fn import(&self) -> String {
        format!("import --from {} --from-token admin", self.url)
    }

    /// The resource with this name or description.
    pub fn named(&self, path: &str, name: &str) -> Value {
        self.edit(path, |rows| rows.iter().find(|it| is_named(it, name)).unwrap().clone())
    }

    /// Has this path answered with 404.
    #[allow(dead_code, reason = "not every test program needs it")]
    pub fn withhold(&self, path: &str) {
        self.lists.lock().unwrap().as_object_mut().unwrap().remove(path);
    }

    pub fn edit<T>(&self, path: &str, edit: impl FnOnce(&mut Vec<Value>) -> T) -> T {
        let mut lists = self.lists.lock().unwrap();
        edit(
            lists.as_object_mut().unwrap().entry(path).or_insert(json!([])).as_array_mut().unwrap(),
        )
    }
}

pub fn is_named(resource: &Value, name: &str) -> bool {
    resource["name"] == name || resource["description"] == name
}

fn answer(lists: &Value, head: &[String]) -> (u16, Value) {
    let target = head[0].strip_prefix("GET /v2.0/").unwrap().split(' ').next().unwrap();
    let path = target.split('?').next().unwrap();
    let Some(rows) = lists[path].as_array() else { return (404, json!({})) };
    if !head.iter().any(|line| line == "x-auth-token: admin") {
        return (403, json!({"NeutronError": {"message": "Only admin is authorized"}}));
    }
    let marker = target.split_once("marker=").map(|it| it.1);
    let rest =
        &rows[marker.map_or(0, |id| rows.iter().position(|it| it["id"] == id).unwrap() + 1)..];
    // Its own limit is below the client's, so that even a short list has pages.
    let page = &rest[..rest.len().min(rows.len() / 3 + 1)];
    let key = path.rsplit('/').next().unwrap().replace('-', "_");
    let links = Vec::from_iter((page.len() < rest.len()).then(|| json!({"rel": "next"})));
    (200, json!({format!("{key}_links"): links, key: page}))
}
