//! Fetches a guest's metadata from Nova for the host that it runs on, and for no other. A load balancer's proxy gets its TLS keys in the same way.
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
use meshgate_model::{ObjectRef, proxy::SecretRef};
use meshgate_neutron::{Tenant, state::Port};
use meshgate_wire::proxy::metadata::{
    ASK_ANOTHER_HEADER, MAX_REQUEST_BYTES, METHODS, PORT_HEADER, SERVER_HEADER, SOURCE_HEADER,
};
use meshgate_wire::proxy::secrets;

use self::nova::{Instance, Nova};
pub use self::{listener::listen, nova::parse_url};
use crate::{BarbicanArgs, barbican::Barbican, engine::Engine};

/// The metadata service. Give every API server the same Nova and secret.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Metadata")]
#[command(group(clap::ArgGroup::new("sources").multiple(true).args(["nova_metadata_url", "barbican_url"])))]
pub struct MetadataArgs {
    /// Take the hosts' requests for metadata and for TLS keys on this address
    #[arg(long, value_name = "ADDR", requires = "sources")]
    pub metadata_listen: Option<SocketAddr>,
    /// Nova's metadata API: http://nova:8775
    #[arg(
        long,
        value_name = "URL",
        requires = "metadata_listen",
        requires = "nova_metadata_secret"
    )]
    #[arg(value_parser = nova::parse_url)]
    pub nova_metadata_url: Option<reqwest::Url>,
    /// A file with Nova's metadata_proxy_shared_secret
    #[arg(long, value_name = "FILE", requires = "nova_metadata_url")]
    pub nova_metadata_secret: Option<PathBuf>,
    /// Where TLS keys come from.
    #[command(flatten)]
    pub barbican: BarbicanArgs,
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

const NO_SECRET: Refusal = (
    StatusCode::MISDIRECTED_REQUEST,
    "That server has no proxy on this host with that key, or has no --barbican-url.\n",
);

const NO_NOVA: Refusal = (StatusCode::NOT_FOUND, "That server has no --nova-metadata-url.\n");

/// Another server may have a newer copy of the store, a way to Nova, or the right secret.
fn ask_another(refusal: impl IntoResponse) -> Response {
    ([(ASK_ANOTHER_HEADER, "yes")], refusal).into_response()
}

struct Service {
    engine: Arc<Engine>,
    nova: Option<Nova>,
    barbican: Option<Arc<Barbican>>,
}

impl Service {
    async fn answer(&self, caller: &Caller, request: Request<Body>) -> Result<Response, Refusal> {
        if let Some(name) = request.headers().get(secrets::SECRET_HEADER) {
            let wanted = self.find_secret(caller, request.headers(), name.as_bytes());
            return Ok(match wanted.zip(self.barbican.as_ref()) {
                Some(((secret, project), barbican)) => {
                    match barbican.read(secret, &project).await {
                        Ok(pem) => pem.into_response(),
                        Err(it) if it.status < 500 => {
                            (StatusCode::NOT_FOUND, it.message).into_response()
                        }
                        Err(it) => ask_another((StatusCode::SERVICE_UNAVAILABLE, it.message)),
                    }
                }
                None => ask_another(NO_SECRET),
            });
        }
        let Some(nova) = &self.nova else { return Ok(ask_another(NO_NOVA)) };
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
        nova.ask(&instance, Request::from_parts(head, body)).await
    }

    /// The port that a request names, if that is on the caller's host. It goes by this server's own copy of the
    /// store, and so works while the store is down.
    fn own_port(&self, caller: &Caller, headers: &HeaderMap) -> Option<(Tenant, ObjectRef)> {
        let view = self.engine.latest().filter(|view| view.is_open())?;
        let host = view.host(&caller.name);
        let (host, _) = host.filter(|_| caller.retirements >= view.retirements(&caller.name))?;
        let id = ObjectRef::from_uuid(headers.get(PORT_HEADER)?.to_str().ok()?.parse().ok()?)?;
        let tenant = view.tenant(id.tenant)?;
        // A guest runs on the host of its prepared binding for a moment before the store knows.
        tenant
            .get::<Port>(id.id)?
            .object
            .placed_on()
            .any(|on| on == host)
            .then(|| (tenant.clone(), id))
    }

    /// The secret of this `name` and its project, if the proxy on that port uses it.
    fn find_secret(
        &self,
        caller: &Caller,
        headers: &HeaderMap,
        name: &[u8],
    ) -> Option<(SecretRef, String)> {
        let (tenant, ObjectRef { id, .. }) = self.own_port(caller, headers)?;
        let mut used = tenant.get::<Port>(id)?.object.proxy()?.secrets();
        Some((
            used.find(|&it| secrets::name(it).as_bytes() == name)?,
            tenant.project_of(id).to_owned(),
        ))
    }

    fn identify(&self, caller: &Caller, headers: &HeaderMap) -> Result<Instance, Refusal> {
        let header = |name| headers.get(name)?.to_str().ok();
        let (tenant, id) = self.own_port(caller, headers).ok_or(NOT_THERE)?;
        let port = tenant.get::<Port>(id.id).ok_or(NOT_THERE)?;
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
