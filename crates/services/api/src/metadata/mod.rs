//! Fetches a guest's metadata from Nova for the host that it runs on, and for no other.
//!
//! Nova's signature never expires, so neither it nor its secret ever goes to a host.

mod listener;
mod nova;

use std::{
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::Arc,
};

use axum::{
    body::{Body, to_bytes},
    http::{HeaderMap, Request, StatusCode},
    response::{IntoResponse, Response},
};
use meshgate_model::ObjectRef;
use meshgate_neutron::state::Port;
use meshgate_wire::proxy::metadata::{
    ASK_ANOTHER_HEADER, MAX_REQUEST_BYTES, METHODS, PORT_HEADER, SERVER_HEADER, SOURCE_HEADER,
};

pub use self::listener::listen;
use self::nova::{Instance, Nova};
use crate::engine::Engine;

/// The metadata service. Give every API server the same Nova and secret.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Metadata")]
pub struct MetadataArgs {
    /// Take requests for metadata from the hosts' proxies on this address
    #[arg(long, value_name = "ADDR")]
    #[arg(requires = "nova_metadata_url", requires = "nova_metadata_secret")]
    pub metadata_listen: Option<SocketAddr>,
    /// Nova's metadata API: http://nova:8775
    #[arg(long, value_name = "URL", requires = "metadata_listen")]
    #[arg(value_parser = nova::parse_url)]
    pub nova_metadata_url: Option<reqwest::Url>,
    /// A file with Nova's metadata_proxy_shared_secret
    #[arg(long, value_name = "FILE", requires = "metadata_listen")]
    pub nova_metadata_secret: Option<PathBuf>,
}

/// What a host's certificate says.
#[derive(Clone)]
struct Caller {
    name: String,
    retirements: u32,
}

type Refusal = (StatusCode, &'static str);

/// This server may only be behind, so the proxy asks another.
const NOT_THERE: Refusal =
    (StatusCode::MISDIRECTED_REQUEST, "That server has no such port on this host.\n");

/// Another server may have a newer copy of the store, a way to Nova, or the right secret.
fn ask_another(refusal: impl IntoResponse) -> Response {
    ([(ASK_ANOTHER_HEADER, "yes")], refusal).into_response()
}

struct Service {
    engine: Arc<Engine>,
    nova: Nova,
}

impl Service {
    async fn answer(&self, caller: &Caller, request: Request<Body>) -> Result<Response, Refusal> {
        let instance = match self.identify(caller, request.headers()) {
            Ok(instance) => instance,
            Err(refusal) => return Ok(ask_another(refusal)),
        };
        if !METHODS.contains(&request.method().as_str()) {
            return Err((StatusCode::METHOD_NOT_ALLOWED, "Use GET, or POST for a password.\n"));
        }
        let (head, body) = request.into_parts();
        let body = to_bytes(body, MAX_REQUEST_BYTES).await;
        let body = body.or(Err((StatusCode::PAYLOAD_TOO_LARGE, "The body is too long.\n")))?;
        self.nova.ask(&instance, Request::from_parts(head, body)).await
    }

    /// It goes by this server's own copy of the store, and so works while the store is down.
    fn identify(&self, caller: &Caller, headers: &HeaderMap) -> Result<Instance, Refusal> {
        let header = |name| headers.get(name)?.to_str().ok();
        let view = self.engine.latest().filter(|view| view.is_open()).ok_or(NOT_THERE)?;
        let host = view.host(&caller.name);
        let host = host.filter(|_| caller.retirements >= view.retirements(&caller.name));
        let id = header(PORT_HEADER).and_then(|it| ObjectRef::from_uuid(it.parse().ok()?));
        let ((host, _), id) = host.zip(id).ok_or(NOT_THERE)?;
        let tenant = view.tenant(id.tenant).ok_or(NOT_THERE)?;
        // A guest runs on the host of its prepared binding for a moment before the store knows.
        let port =
            tenant.get::<Port>(id.id).filter(|it| it.object.placed_on().any(|on| on == host));
        let port = port.ok_or(NOT_THERE)?;
        // Only the host knows who asks. This copy may be older or newer than that guest.
        let server = header(SERVER_HEADER).and_then(|it| it.parse().ok());
        let parent = port.object.as_subport().and_then(|it| tenant.get::<Port>(it.parent));
        if server != parent.unwrap_or(port).device_id.parse().ok() {
            return Err(NOT_THERE);
        }
        let server = server.ok_or((StatusCode::NOT_FOUND, "This port belongs to no server.\n"))?;
        let mut own = port.object.fixed_ips.iter().map(|ip| ip.address);
        // A guest that routes for others must not fetch its own metadata for them.
        let address = match header(SOURCE_HEADER).and_then(|it| it.parse().ok()) {
            Some(IpAddr::V6(source)) if source.is_unicast_link_local() => {
                own.next().or(Some(source.into()))
            }
            source => own.find(|&it| Some(it) == source),
        };
        let address =
            address.ok_or((StatusCode::NOT_FOUND, "Ask from one of the port's fixed IPs.\n"))?;
        Ok(Instance {
            server,
            tenant: port.object.detail.as_ref().and_then(|it| it.guest).unwrap_or(id.tenant),
            project: tenant.project_of(id.id).to_owned(),
            address,
        })
    }
}
