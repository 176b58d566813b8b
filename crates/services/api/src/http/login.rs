//! The small part of Keystone v3 that clients of the networking API cannot do without.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Json, Router,
    extract::{Path, RawQuery, Request, State},
    http::{StatusCode, request::Parts},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use jiff::{SignedDuration, Timestamp};
use meshgate_neutron::Role;
use serde_json::{Value, json};

use super::{Server, body::read_body, discovery::Root, memory::parsed_bytes};
use crate::{
    audit::Event,
    identity::{Session, User, Users, token},
};

const TOKEN_LIFE: SignedDuration = SignedDuration::from_hours(12);
const MAX_LOGIN_BYTES: usize = 16 << 10;
const REGION: &str = "RegionOne";

pub fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route("/identity", get(versions))
        .route("/identity/", get(versions))
        .route("/identity/v3", get(version))
        .route("/identity/v3/", get(version))
        .route("/identity/v3/auth/tokens", post(log_in).get(describe))
        .route("/identity/v3/projects", get(list_projects))
        .route("/identity/v3/projects/{id}", get(show_project))
}

/// An error in Keystone's form.
struct Denial(StatusCode, &'static str);

const UNAUTHORIZED: Denial =
    Denial(StatusCode::UNAUTHORIZED, "The request you have made requires authentication.");

impl IntoResponse for Denial {
    fn into_response(self) -> Response {
        let Self(status, message) = self;
        let title = status.canonical_reason();
        let error = json!({"code": status.as_u16(), "title": title, "message": message});
        (status, Json(json!({"error": error}))).into_response()
    }
}

async fn versions(root: Root) -> Response {
    let body = json!({"versions": {"values": [version_document(&root)]}});
    (StatusCode::MULTIPLE_CHOICES, Json(body)).into_response()
}

async fn version(root: Root) -> Json<Value> {
    Json(json!({"version": version_document(&root)}))
}

fn version_document(Root(root): &Root) -> Value {
    let link = json!({"rel": "self", "href": format!("{root}/identity/v3/")});
    json!({"id": "v3.14", "status": "stable", "updated": "2020-04-07T00:00:00Z", "links": [link]})
}

async fn log_in(
    State(server): State<Arc<Server>>,
    root: Root,
    request: Request,
) -> Result<Response, Denial> {
    let (parts, body) = request.into_parts();
    const MALFORMED: Denial = Denial(StatusCode::BAD_REQUEST, "Expecting to find auth.identity.");
    let body = read_body(body, MAX_LOGIN_BYTES).await.map_err(|_| MALFORMED)?;
    let body = (parsed_bytes(&body) <= 2 * MAX_LOGIN_BYTES).then(|| serde_json::from_slice(&body));
    let body: Value = body.and_then(Result::ok).ok_or(MALFORMED)?;
    let identity = body.pointer("/auth/identity").ok_or(MALFORMED)?;
    let users = &server.identity.users;
    let scope = &body["auth"]["scope"]["project"];
    let (token, session) = match identity["token"]["id"].as_str() {
        Some(token) => by_token(users, token, scope).or_else(|| {
            server.note_failed_login(server.entry(Event::LoginFailed, &parts));
            None
        }),
        None => by_password(&server, &parts, &identity["password"]["user"], scope).await?,
    }
    .ok_or(UNAUTHORIZED)?;
    let body = token_document(&session, &identity["methods"], &root);
    Ok((StatusCode::CREATED, [("X-Subject-Token", token)], Json(body)).into_response())
}

async fn by_password(
    server: &Server,
    parts: &Parts,
    given: &Value,
    scope: &Value,
) -> Result<Option<(String, Session)>, Denial> {
    const BUSY: Denial = Denial(
        StatusCode::TOO_MANY_REQUESTS,
        "Too many logins under this name are coming from your address. Try again later.",
    );
    let name = given["name"].as_str().or(given["id"].as_str()).ok_or(UNAUTHORIZED)?;
    let password = given["password"].as_str().ok_or(UNAUTHORIZED)?.to_owned();
    let user = server.check_password(parts, name, password, |user| in_scope(user, scope)).await;
    Ok(user.map_err(|_| BUSY)?.and_then(|user| {
        let expires = Timestamp::now().checked_add(TOKEN_LIFE).ok()?;
        let token = token::issue(&server.identity.users, &user, expires)?;
        Some((token, Session { user, expires: Some(expires) }))
    }))
}

/// A token buys only itself: no longer life and no other project.
fn by_token(users: &Users, token: &str, scope: &Value) -> Option<(String, Session)> {
    let session = token::verify(users, token, Timestamp::now())?;
    in_scope(&session.user, scope).then(|| (token.to_owned(), session))
}

fn in_scope(user: &User, scope: &Value) -> bool {
    match (scope["id"].as_str(), scope["name"].as_str()) {
        (Some(id), _) => id == user.project_id(),
        (None, Some(name)) => name == user.project,
        (None, None) => true,
    }
}

/// Whose the token in a header is. A wrong one is logged, as it is at every other path.
fn session(server: &Server, parts: &Parts, header: &str) -> Option<Session> {
    let token = parts.headers.get(header)?.to_str().ok()?;
    let session = token::verify(&server.identity.users, token, Timestamp::now());
    if session.is_none() {
        server.note_failed_login(server.entry(Event::LoginFailed, parts));
    }
    session
}

async fn describe(
    State(server): State<Arc<Server>>,
    root: Root,
    parts: Parts,
) -> Result<Response, Denial> {
    const UNKNOWN: Denial = Denial(StatusCode::NOT_FOUND, "Failed to validate token.");
    session(&server, &parts, "X-Auth-Token").ok_or(UNAUTHORIZED)?;
    let subject = session(&server, &parts, "X-Subject-Token").ok_or(UNKNOWN)?;
    let token = parts.headers.get("X-Subject-Token").ok_or(UNKNOWN)?;
    let body = token_document(&subject, &json!(["password"]), &root);
    Ok(([("X-Subject-Token", token)], Json(body)).into_response())
}

fn token_document(session: &Session, methods: &Value, Root(root): &Root) -> Value {
    let user = &session.user;
    let now = Timestamp::now();
    let expires = session.expires.or(now.checked_add(TOKEN_LIFE).ok()).unwrap_or(now);
    let domain = json!({"id": "default", "name": "Default"});
    let roles: Vec<_> = user.roles.iter().map(|role| json!({"id": role, "name": role})).collect();
    json!({"token": {
        "methods": methods,
        "issued_at": format!("{now:.6}"),
        "expires_at": format!("{expires:.6}"),
        "user": {"id": user.name, "name": user.name, "domain": domain},
        "project": {"id": user.project_id(), "name": user.project, "domain": domain},
        "roles": roles,
        "catalog": [
            service("network", "neutron", root),
            service("load-balancer", "octavia", &format!("{root}{}", super::octavia::PATH)),
            service("identity", "keystone", &format!("{root}/identity/v3")),
        ],
    }})
}

fn service(kind: &str, name: &str, url: &str) -> Value {
    let endpoints = ["public", "internal", "admin"].map(|interface| {
        let id = format!("{name}-{interface}");
        json!({"id": id, "interface": interface, "region": REGION, "region_id": REGION, "url": url})
    });
    json!({"id": name, "type": kind, "name": name, "endpoints": endpoints})
}

/// As from Keystone, whether or not it exists. Clients then take what they were given for an id, as sharing needs.
const OTHER_PROJECT: Denial =
    Denial(StatusCode::FORBIDDEN, "Only an admin may look up another project.");

/// The projects in the users file that the caller may know of, by id. Also whether it is an admin.
fn known_projects<'a>(
    server: &'a Server,
    parts: &Parts,
) -> Result<(BTreeMap<&'a str, &'a str>, bool), Denial> {
    let caller = session(server, parts, "X-Auth-Token").ok_or(UNAUTHORIZED)?.user;
    let admin = caller.principal().is_some_and(|it| it.caller.role == Role::Admin);
    let visible = |user: &&Arc<User>| admin || user.project_id() == caller.project_id();
    let users = server.identity.users.all().filter(visible);
    Ok((users.map(|user| (user.project_id(), user.project.as_str())).collect(), admin))
}

fn project_document(id: &str, name: &str) -> Value {
    json!({"id": id, "name": name, "domain_id": "default", "enabled": true, "description": ""})
}

async fn list_projects(
    State(server): State<Arc<Server>>,
    RawQuery(query): RawQuery,
    parts: Parts,
) -> Result<Json<Value>, Denial> {
    let query = query.unwrap_or_default();
    let wanted = form_urlencoded::parse(query.as_bytes()).find(|(key, _)| key == "name");
    let (projects, admin) = known_projects(&server, &parts)?;
    let projects: Vec<_> = projects
        .into_iter()
        .filter(|(_, name)| wanted.as_ref().is_none_or(|(_, wanted)| wanted == name))
        .map(|(id, name)| project_document(id, name))
        .collect();
    if projects.is_empty() && !admin {
        return Err(OTHER_PROJECT);
    }
    Ok(Json(json!({"projects": projects, "links": {"next": null}})))
}

async fn show_project(
    State(server): State<Arc<Server>>,
    Path(id): Path<String>,
    parts: Parts,
) -> Result<Json<Value>, Denial> {
    let (projects, admin) = known_projects(&server, &parts)?;
    let name = match projects.get(id.as_str()) {
        Some(name) => name,
        // Projects need no creation, so to an admin any id is one, unless it is another's name.
        None if admin && !projects.values().any(|name| *name == id) => id.as_str(),
        None if !admin => return Err(OTHER_PROJECT),
        None => return Err(Denial(StatusCode::NOT_FOUND, "Could not find project.")),
    };
    Ok(Json(json!({"project": project_document(&id, name)})))
}
