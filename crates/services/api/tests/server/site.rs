//! An etcd, and API servers in this process.

use std::{path::PathBuf, time::Duration};

use clap::Parser;
use meshgate_pki::{Authority, Secret};
use meshgate_store::testing::Etcd;
use reqwest::{Method, RequestBuilder, header::HeaderMap};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpSocket, TcpStream},
    task::AbortHandle,
};

const USERS: &str = r#"
user = [
  { name = "root", project = "admin", roles = ["admin"], token = "admin" },
  { name = "ann", password = "pw", project = "red", project_id = "a", roles = ["member"], token = "a" },
  { name = "rex", project = "red", project_id = "a", roles = ["reader"], token = "reader" },
  { name = "bob", project = "blue", project_id = "b", roles = ["member"], token = "b" },
  { name = "nova", project = "service", roles = ["service"], token = "nova" },
]"#;

pub struct Site {
    pub etcd: Etcd,
    pub dir: TempDir,
}

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: meshgate_api::Args,
}

impl Site {
    pub async fn new() -> Self {
        let site = Self { etcd: Etcd::start().await.unwrap(), dir: tempfile::tempdir().unwrap() };
        let authority = Authority::fleet(&Secret::new("test")).unwrap();
        authority.issue_control("api", &[]).unwrap().save(site.credentials()).unwrap();
        site
    }

    pub fn credentials(&self) -> PathBuf {
        self.dir.path().join("credentials")
    }

    pub fn file(&self, name: &str, text: &str) -> String {
        let path = self.dir.path().join(name);
        std::fs::write(&path, text).unwrap();
        path.display().to_string()
    }

    /// What all its servers have written to the audit log so far.
    pub fn audit(&self) -> Vec<Value> {
        let text = std::fs::read_to_string(self.dir.path().join("audit")).unwrap();
        text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    }

    /// Starts a server, which ends with the test. A flag in `flags` overrides the usual one.
    pub async fn server(&self, flags: &[&str]) -> Api {
        let api = self.listening_server(flags).await;
        until(async || api.get("admin", "/v2.0/networks").await.status != 503).await;
        api
    }

    /// The same, but it returns as soon as the server takes connections.
    pub async fn listening_server(&self, flags: &[&str]) -> Api {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        let mut line = format!("api --no-tls --store {}", self.etcd.args().store[0]);
        if !flags.contains(&"--listen") {
            line += &format!(" --listen {address}");
        }
        line += &format!(" --credentials {}", self.credentials().display());
        line += &format!(" --audit-log {}", self.dir.path().join("audit").display());
        if !flags.contains(&"--users") {
            line += &format!(" --users {}", self.file(&format!("users-{}", address.port()), USERS));
        }
        let args = Command::parse_from(line.split(' ').chain(flags.iter().copied())).args;
        let task = tokio::spawn(async {
            meshgate_api::serve(args, socket, std::future::pending()).await.unwrap()
        });
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        until(async || TcpStream::connect(address).await.is_ok()).await;
        Api { url: format!("http://{address}"), client, task: task.abort_handle() }
    }
}

/// Waits for as long as a very busy machine may need.
pub async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
}

#[derive(Clone)]
pub struct Api {
    pub url: String,
    client: reqwest::Client,
    task: AbortHandle,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Value,
}

pub async fn send(request: RequestBuilder) -> Reply {
    let reply = request.send().await.unwrap();
    let (status, headers) = (reply.status().as_u16(), reply.headers().clone());
    Reply { status, headers, body: reply.json().await.unwrap_or_default() }
}

impl Api {
    pub async fn kill(self) {
        self.task.abort();
        until(async || self.task.is_finished()).await;
    }

    /// Opens a connection, sends these bytes, and reads nothing. Its receive buffer is small.
    pub async fn raw(&self, bytes: &str) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let address = self.url.trim_start_matches("http://").parse().unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        let _ = stream.write_all(bytes.as_bytes()).await;
        stream
    }

    pub fn request(&self, token: &str, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.url)).header("X-Auth-Token", token)
    }

    pub async fn get(&self, token: &str, path: &str) -> Reply {
        send(self.request(token, Method::GET, path)).await
    }

    pub async fn post(&self, token: &str, path: &str, body: Value) -> Reply {
        send(self.request(token, Method::POST, path).json(&body)).await
    }

    /// Returns the new resource's id.
    pub async fn create(&self, token: &str, kind: &str, fields: Value) -> String {
        let reply = self.post(token, &format!("/v2.0/{kind}s"), json!({kind: fields})).await;
        assert_eq!(reply.status, 201, "{reply:?}");
        reply.body[kind]["id"].as_str().unwrap().to_owned()
    }

    /// How many of project `a`'s networks have this name.
    pub async fn networks_named(&self, name: &str) -> usize {
        let reply = self.get("a", &format!("/v2.0/networks?name={name}")).await;
        reply.body["networks"].as_array().unwrap().len()
    }
}
