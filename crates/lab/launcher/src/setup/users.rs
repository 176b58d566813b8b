//! The users of a lab cluster.

use meshgate_pki::Secret;
use serde::Serialize;

/// An entry of the API servers' users file.
#[derive(Clone, Debug, Serialize)]
pub struct User {
    /// The login name.
    pub name: &'static str,
    /// The password.
    pub password: String,
    /// The project's name.
    pub project: &'static str,
    /// The project's id.
    pub project_id: String,
    /// `admin`, `member` or `reader`.
    pub roles: [&'static str; 1],
    /// A token that needs no login.
    pub token: String,
}

impl User {
    /// All four.
    pub fn all(secret: &Secret) -> [Self; 4] {
        [Self::admin, Self::member, Self::reader, Self::other].map(|user| user(secret))
    }

    /// The operator.
    pub fn admin(secret: &Secret) -> Self {
        Self::new(secret, "admin", "admin", "admin")
    }

    /// A member of the project `demo`.
    pub fn member(secret: &Secret) -> Self {
        Self::new(secret, "demo", "demo", "member")
    }

    /// A user who can only look at the project `demo`.
    pub fn reader(secret: &Secret) -> Self {
        Self::new(secret, "reader", "demo", "reader")
    }

    /// A member of a second project, `other`.
    pub fn other(secret: &Secret) -> Self {
        Self::new(secret, "other", "other", "member")
    }

    fn new(secret: &Secret, name: &'static str, project: &'static str, role: &'static str) -> Self {
        Self {
            name,
            password: secret.token(&format!("password of {name}")),
            project,
            project_id: secret.token(&format!("id of project {project}")),
            roles: [role],
            token: secret.token(&format!("token of {name}")),
        }
    }
}

/// The token of the member of one of [`Options::projects`](super::Options::projects).
pub(crate) fn members_token(secret: &Secret, project: &str) -> String {
    secret.token(&format!("token of the member of {project}"))
}

/// The text of the users file.
pub(super) fn users_file(secret: &Secret, projects: &[String]) -> Result<String, toml::ser::Error> {
    #[derive(Serialize)]
    #[serde(untagged)]
    enum Entry<'a> {
        Usual(User),
        Member { name: &'a str, project: &'a str, roles: [&'a str; 1], token: String },
    }
    #[derive(Serialize)]
    struct File<'a> {
        token_secret: String,
        user: Vec<Entry<'a>>,
    }
    let members = projects.iter().map(|project| Entry::Member {
        name: project,
        project,
        roles: ["member"],
        token: members_token(secret, project),
    });
    let user = User::all(secret).into_iter().map(Entry::Usual).chain(members).collect();
    toml::to_string(&File { token_secret: secret.token("key of tokens"), user })
}
